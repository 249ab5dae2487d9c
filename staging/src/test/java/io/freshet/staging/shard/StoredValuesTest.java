package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.model.Version;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.KeyValueStore.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredValuesTest {
  private static final int RELEASE_0_4 = 6;
  private static final int ITEMS = 20_000;

  private final LoneShard lone = new LoneShard(256 << 10);
  private long version;

  /** Words that keep changing, text without spaces, or a vector. */
  private static Fields value(int item, long version) {
    Random random = new Random(item + 100_003 * version);
    if (item % 3 == 0) {
      float[] vector = new float[32];
      IntStream.range(0, vector.length).forEach(i -> vector[i] = random.nextInt(200) / 100f);
      return Fields.of(null, vector);
    }
    return Fields.of(
        "a title",
        random
            .ints(40, 0, 30)
            .mapToObj(word -> "word" + (word + 10 * version + item / 1000))
            .collect(Collectors.joining(item % 3 == 1 ? " " : ",")));
  }

  private void put(IntStream items) {
    version++;
    lone.apply(
        ShardFormat.VERSION,
        items
            .<Change>mapToObj(
                i -> new Change.Put(id(i), CATALOG, Version.of(version), value(i, version)))
            .toList());
  }

  private static ItemId id(int item) {
    return ItemId.of("i" + item);
  }

  private void load() {
    lone.configure(ShardFormat.VERSION, CONFIGURATION);
    put(IntStream.range(0, ITEMS));
    lone.reopen(() -> lone.store.sync());
  }

  private void loadAsRelease04Did() {
    load();
    lone.reopen(() -> {
      KeyValueStore store = lone.store;
      List<Write> writes = new ArrayList<>();
      store.scan(
          RowKeys.firstLargeValue(),
          RowKeys.pastLastLargeValue(),
          (key, value) -> writes.add(new Write(key, lone.shard.values.unpack(value).bytes())));
      store.scan(StoredValues.WORDS, null, (key, _) -> writes.add(new Write(key, null)));
      var state = ShardFormat.stateOf(store.get(ShardFormat.STATE_KEY)).toBuilder();
      writes.add(
          new Write(ShardFormat.STATE_KEY, state.setFormat(RELEASE_0_4).build().toByteArray()));
      store.write(writes);
      store.sync();
    });
    assertThat(shareStored()).isEqualTo(1);
  }

  private double shareStored() {
    long[] bytes = new long[2];
    lone.store.scan(
        RowKeys.firstLargeValue(),
        RowKeys.pastLastLargeValue(),
        (_, value) -> {
          bytes[0] += value.length;
          bytes[1] += lone.shard.values.unpack(value).bytes().length;
          return true;
        });
    return (double) bytes[0] / bytes[1];
  }

  private void checkEveryValueIsThatOfItsVersion() {
    for (int item = 0; item < ITEMS; item++) {
      Cell cell = lone.shard.wholeRow(id(item)).cell(CATALOG);
      long stored = requireNonNull(cell.version()).part(0);
      assertThat(cell.fields()).isEqualTo(value(item, stored));
    }
  }

  @Test
  void valuesTakeAThirdOfTheirSize() {
    load();

    assertThat(shareStored()).isLessThan(0.34);
    checkEveryValueIsThatOfItsVersion();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void plainValuesArePackedBesideWritesAndThroughPowerCuts(long seed) {
    loadAsRelease04Did();
    Random random = new Random(seed);
    for (int life = 0; life < 6; life++) {
      for (int step = random.nextInt(120); step > 0; step--) {
        put(random.ints(50, 0, ITEMS));
        lone.world.runFor(Duration.ofNanos(random.nextInt(3_000_000)));
      }
      lone.cutPower();
      checkEveryValueIsThatOfItsVersion();
    }

    lone.world.runFor(Duration.ofSeconds(2));
    lone.reopen();

    assertThat(shareStored()).isLessThan(0.5);
    checkEveryValueIsThatOfItsVersion();
  }

  @Test
  void plainValuesWaitWhileTheDiskIsNearlyFull() {
    loadAsRelease04Did();
    lone.node.disk().leaveFree(100 << 20);
    lone.world.runFor(Duration.ofSeconds(3));
    assertThat(shareStored()).isEqualTo(1);

    lone.node.disk().leaveFree(2L << 30);
    lone.world.runFor(Duration.ofSeconds(3));
    lone.store.sync();
    lone.cutPower();
    assertThat(shareStored()).isLessThan(0.34);
    checkEveryValueIsThatOfItsVersion();
  }
}
