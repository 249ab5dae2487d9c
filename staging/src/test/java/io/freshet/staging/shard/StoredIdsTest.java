package io.freshet.staging.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import io.freshet.simulation.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredIdsTest {
  private static final long BUDGET = 1 << 20;

  private final KeyValueStore store = new World(1).node("a").environment().disk().openStore("s");

  @Test
  void everyStoredIdMayBeHeldAndFewOthersUntilTheFilterIsFull() {
    StoredIds filter = new StoredIds(store);
    add(filter, 0, 10_000);
    add(filter, 10_000, 20_000);
    assertThat(ids(0, 20_000)).allMatch(filter::mayHold);
    assertThat(ids(-10_000, 0).stream().filter(filter::mayHold).count()).isLessThan(300);

    add(filter, 20_000, 200_000);
    assertThat(ids(-10_000, 200_000)).allMatch(filter::mayHold);
  }

  @Test
  void newIdIsToldFromAStoredOneWithItsHash() {
    Map<Integer, ItemId> byHash = new HashMap<>();
    List<ItemId> stored = new ArrayList<>();
    List<ItemId> twins = new ArrayList<>();
    for (long name : new Random(1).longs(300_000).toArray()) {
      ItemId id = ItemId.of(Long.toString(name));
      ItemId first = byHash.putIfAbsent(id.hash(), id);
      if (first != null) {
        stored.add(first);
        twins.add(id);
      }
    }
    StoredIds filter = new StoredIds(store);
    filter.addAll(stored, BUDGET);

    assertThat(twins).isNotEmpty().noneMatch(filter::mayHold);
  }

  @Test
  void storeThatOpensWithARowMayHoldAnyId() {
    store.write(List.of(new KeyValueStore.Write(RowKeys.row(ItemId.of("a")), Row.EMPTY.bytes())));
    StoredIds filter = new StoredIds(store);
    add(filter, 0, 10);
    assertThat(ids(0, 100)).allMatch(filter::mayHold);
  }

  private static void add(StoredIds filter, int from, int to) {
    filter.addAll(ids(from, to), BUDGET);
  }

  private static List<ItemId> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> ItemId.of("v" + number)).toList();
  }
}
