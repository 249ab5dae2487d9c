package io.freshet.server.routes.read;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import java.util.HexFormat;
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

  private static final Pattern SCAN =
      Pattern.compile(
          "([0-9]{1,9})\\.([0-9]{1,18})\\.((?:[0-9a-f]{2}){1," + ItemId.MAX_BYTES + "})");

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
   * This cursor with each shard that it may read from now on. A child joins once its parent's
   * notices have been read up to the split, which keeps an item's entries in order. If the parent
   * is scanned before that, the child's rows are scanned too, from the same sequence.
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
