package io.freshet.staging.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
  private static final long BUDGET = 20_000;
  private static final long HEAP = 2 << 20;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void rowsOfChangingSizesAreExactAndOnlyStoredOnesAreForgotten(long seed) {
    Random random = new Random(seed);
    RowCache cache = new RowCache(HEAP, random);
    Map<ItemId, Row> model = new HashMap<>();
    long stored = 0;
    int forgotten = 0;
    for (long sequence = 1; sequence <= 30_000; sequence++) {
      ItemId id = ItemId.of("item-" + random.nextInt(random.nextBoolean() ? 10 : 600));
      int place = cache.find(id);
      if (place != RowCache.ABSENT) {
        assertThat(cache.row(place)).isEqualTo(model.get(id));
      } else if (model.containsKey(id)) {
        assertThat(model.get(id).sequence()).isLessThanOrEqualTo(stored);
        forgotten++;
      }
      // Now and then a row is larger than a page.
      model.put(id, row(sequence, random.nextInt(500) == 0 ? 3000 : random.nextInt(200)));
      cache.put(place, id, model.get(id));
      stored = sequence % 30 == 0 ? sequence : stored;
      cache.shrink(BUDGET, stored, 200 * (sequence - stored));
      assertThat(cache.heldBytes()).isLessThan(2 * BUDGET);
    }
    assertThat(forgotten).isPositive();
  }

  @Test
  void rowsThatFitAreKeptHoweverOftenTheyChange() {
    RowCache cache = new RowCache(HEAP, new Random(1));
    List<ItemId> ids = IntStream.range(0, 50).mapToObj(i -> ItemId.of("item-" + i)).toList();
    ids.forEach(id -> cache.put(RowCache.ABSENT, id, row(1, 100)));
    for (int sequence = 2; sequence < 10_000; sequence++) {
      ItemId id = ids.get(sequence % 5);
      cache.put(cache.find(id), id, row(sequence, sequence % 2 == 0 ? 10 : 150));
      cache.shrink(BUDGET, sequence, 0);
    }
    assertThat(ids).allMatch(id -> cache.find(id) != RowCache.ABSENT);
    assertThat(cache.heldBytes()).isLessThan(BUDGET);
  }

  @Test
  void idsThatShareAHashKeepTheirOwnRows() {
    Map<Integer, ItemId> seen = new HashMap<>();
    ItemId first = null;
    ItemId second = null;
    for (int i = 0; first == null; i++) {
      second = ItemId.of("item-" + i);
      first = seen.put(second.hash(), second);
    }
    RowCache cache = new RowCache(HEAP, new Random(1));
    cache.put(cache.find(first), first, row(1, 10));
    cache.put(cache.find(second), second, row(2, 20));

    assertThat(cache.row(cache.find(first))).isEqualTo(row(1, 10));
    ByteWriter changed = new ByteWriter(16);
    cache.copyChanged(first.hash(), 1, 2, changed);
    assertThat(changed.toByteArray())
        .isEqualTo(new ByteWriter(16).sized(second.utf8()).sized(row(2, 20).bytes()).toByteArray());
  }

  private static Row row(long sequence, int valueBytes) {
    byte[] value = new byte[valueBytes];
    Arrays.fill(value, (byte) sequence);
    return Row.EMPTY.with(
        new Cell(0, sequence, Version.of(sequence), null, false, 0, Fields.wrap(value)));
  }
}
