package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.ByteReader;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.Batch;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Names a line with a version that its batch follows with its item's creation, as if it had a
 * writer and a seq. If it meets the tombstone, a copy of the batch then cannot put it on the new
 * item. Sent without that creation it has no such name, since it may be meant for the new item.
 */
final class LinesBeforeCreations {
  private final Batch batch;

  /** The versions of the batch's creations, by item and place. Few batches are read for them. */
  private @Nullable Map<ItemId, NavigableMap<Integer, Version>> creations;

  LinesBeforeCreations(Batch batch) {
    this.batch = batch;
  }

  Change.@Nullable WriterSeq nameOf(Change change, int place, Row row, Configuration current) {
    if (batch.getBulk()
        || change.group() == current.owner()
        || !(change instanceof Change.Versioned line)
        || !(row.isDeleted() || isFloor(row.cell(change.group())))) {
      return null;
    }
    GroupSpec group = current.group(change.group());
    NavigableMap<Integer, Version> ofItem = creations().get(change.id());
    Map.Entry<Integer, Version> creation = ofItem == null ? null : ofItem.higherEntry(place);
    if (group == null || creation == null) {
      return null;
    }
    String said = group.name() + " " + line.version() + " " + creation.getValue() + " " + line.id();
    return new Change.WriterSeq("deleted:" + Hashing.murmur3_128().hashString(said, UTF_8), 0);
  }

  private static boolean isFloor(Cell cell) {
    return cell.changedAt() > 0 && cell.latest() == null;
  }

  private Map<ItemId, NavigableMap<Integer, Version>> creations() {
    if (creations == null) {
      creations = new HashMap<>();
      int place = 0;
      for (ByteReader in = new ByteReader(batch.getChanges()); in.hasMore(); place++) {
        if (ChangeCodec.read(in) instanceof Change.Create creation) {
          creations
              .computeIfAbsent(creation.id(), _ -> new TreeMap<>())
              .put(place, creation.version());
        }
      }
    }
    return creations;
  }
}
