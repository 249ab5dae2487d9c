package io.freshet.server.routes.read;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A reader's place in the feed. Its text is a fence, followed during a scan by {@code
 * ~shard.through.id}, so any fence or cut will do as a cursor.
 *
 * @param read for each shard, the sequence up to which everything has been given out
 * @param scan the one shard that is being scanned, because its notices were too old
 */
record FeedCursor(Fence read, @Nullable Scan scan) {
  /**
   * @param through the shard's sequence when the scan began; it is read once the scan ends
   * @param from the next item; null at the start
   */
  record Scan(int shard, long through, @Nullable ItemId from) {}

  /** A scan may stop at a parent's row, whose id is its name and three more bytes. */
  private static final int MAX_ROW_ID_BYTES = ItemId.MAX_BYTES + 3;

  private static final Pattern SCAN =
      Pattern.compile(
          "([0-9]{1,9})\\.([0-9]{1,18})\\.((?:[0-9a-f]{2}){1," + MAX_ROW_ID_BYTES + "})");

  static FeedCursor parse(@Nullable String text, long epoch) {
    if (text == null) {
      return new FeedCursor(Fence.NONE, null);
    }
    String[] parts = text.split("~", 2);
    Fence read = Fence.parse(parts[0], epoch);
    if (parts.length == 1) {
      return new FeedCursor(read, null);
    }
    Matcher scan = SCAN.matcher(parts[1]);
    if (!scan.matches()) {
      throw new InvalidInputException(Names.quote(text) + " is not a cursor that Freshet gave out");
    }
    ItemId from = ItemId.fromUtf8(HexFormat.of().parseHex(scan.group(3)));
    return new FeedCursor(
        read, new Scan(Integer.parseInt(scan.group(1)), Long.parseLong(scan.group(2)), from));
  }

  /**
   * This cursor with each shard whose place is known. A child joins once its parent's notices have
   * been read up to the split. If the parent is scanned before that, the child's rows must be
   * scanned too, from the same sequence.
   */
  FeedCursor admitting(ClusterMap map) {
    SortedMap<Integer, Long> places = new TreeMap<>(read.sequences());
    for (Placement shard : map.shards()) {
      Split split = shard.split();
      Long parent = split == null ? null : places.get(split.getParent());
      if (split == null) {
        places.putIfAbsent(shard.shard(), 0L);
      } else if (parent != null && parent >= split.getSealedAt()) {
        places.putIfAbsent(shard.shard(), split.getOpenedAt());
      } else if (parent != null && scan != null && scan.shard() == split.getParent()) {
        places.putIfAbsent(shard.shard(), parent);
      }
    }
    return new FeedCursor(new Fence(places), scan);
  }

  /**
   * The shards that may be read now. A child waits until its parent has been read up to the split,
   * or an item's newer entries would come before its older ones.
   */
  List<Integer> readable(ClusterMap map) {
    Set<Integer> waiting = new HashSet<>();
    for (Placement shard : map.shards()) {
      Split split = shard.split();
      if (split != null
          && (waiting.contains(split.getParent())
              || read.sequence(split.getParent()) < split.getSealedAt())) {
        waiting.add(shard.shard());
      }
    }
    return read.sequences().keySet().stream().filter(shard -> !waiting.contains(shard)).toList();
  }

  String toString(long epoch) {
    return scan == null || scan.from() == null
        ? read.toString(epoch)
        : read.toString(epoch)
            + "~"
            + scan.shard()
            + "."
            + scan.through()
            + "."
            + HexFormat.of().formatHex(scan.from().utf8());
  }
}
