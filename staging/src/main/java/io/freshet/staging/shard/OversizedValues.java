package io.freshet.staging.shard;

import static io.freshet.model.json.FieldsReader.MAX_GROUP_BYTES;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.consensus.Replica;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import io.freshet.staging.wire.OversizedValue;
import io.freshet.staging.wire.ShardState;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * The values that are past a group's limit, as merges up to release 0.3.0 could make them. Each
 * replica looks once through the store that such a release left, and then follows every change. No
 * rule reads this list, so replicas need not complete it at the same entry.
 */
public final class OversizedValues {
  /** A split moves a value in one log entry, perhaps beside a little else. */
  public static final int MOST_MOVABLE_BYTES = Replica.MAX_ENTRY_BYTES - (1 << 20);

  private static final int MOST_NAMED = 10;
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final Map<Need, OversizedValue> found = new LinkedHashMap<>();
  private final ValueWalk walk;

  OversizedValues(ShardState state) {
    for (OversizedValue value : state.getOversizedList()) {
      found.put(Need.value(ItemId.fromUtf8(value.getId().toByteArray()), value.getGroup()), value);
    }
    walk =
        new ValueWalk(
            state.getFormat() < ShardFormat.FIRST_WITH_KNOWN_SIZES, state.getUnmeasuredFrom());
  }

  public List<OversizedValue> largest() {
    return found.values().stream()
        .sorted(Comparator.comparingInt(OversizedValue::getBytes).reversed())
        .limit(MOST_NAMED)
        .toList();
  }

  public boolean mayStopASplit() {
    return !walk.isOver()
        || found.values().stream().anyMatch(value -> value.getBytes() > MOST_MOVABLE_BYTES);
  }

  /** Takes a cell as it is now. */
  void note(ItemId id, Cell cell) {
    Fields value = cell.fields();
    if (value != null && value.bytes().length > MAX_GROUP_BYTES) {
      found.put(
          Need.value(id, cell.group()),
          OversizedValue.newBuilder()
              .setId(ByteString.copyFrom(id.utf8()))
              .setGroup(cell.group())
              .setBytes(value.bytes().length)
              .build());
    } else if (!found.isEmpty() && !cell.isLeftOut()) {
      found.remove(Need.value(id, cell.group()));
    }
  }

  void saveTo(ShardState.Builder state) {
    state.addAllOversized(found.values()).setUnmeasuredFrom(walk.place());
  }

  /** Goes through what is left of the store, a page at a time. */
  void measure(Shard shard, Loop loop, Executor worker) {
    walk.start(
        shard,
        loop,
        worker,
        new ValueWalk.Work<>(
            PAUSE,
            OversizedValues::suspectsIn,
            (suspects, _) -> shard.readAhead(suspects).thenRun(() -> take(shard, suspects))));
  }

  /** Values of such a size are stored plain. */
  private static List<Need> suspectsIn(List<KeyValueStore.Write> page) {
    return page.stream()
        .filter(stored -> requireNonNull(stored.value()).length > MAX_GROUP_BYTES)
        .map(KeyValueStore.Write::key)
        .map(key -> Need.value(RowKeys.idOfLargeValue(key), RowKeys.groupOfLargeValue(key)))
        .toList();
  }

  /** The store may be behind the rows, so these have the last word. */
  private void take(Shard shard, List<Need> suspects) {
    for (Need suspect : suspects) {
      Rows.Held held = shard.rows.get(suspect.id());
      Cell cell = held.row.cell(suspect.group());
      note(suspect.id(), cell.withFields(cell.valueOrEmpty(held)));
    }
  }
}
