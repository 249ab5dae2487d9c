package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Large write-backs become tables and small ones do not, and the power fails at each step. */
class CrashInALoadTest {
  /** How many items there are after each entry. */
  private static final int[] ITEMS = {0, 10, 310, 320, 620, 920, 930};

  private static final int WRITES = 12;

  private final LoneShard lone = new LoneShard(1 << 20);

  static IntStream crashPoints() {
    return IntStream.rangeClosed(1, WRITES);
  }

  @ParameterizedTest
  @MethodSource("crashPoints")
  void storeHoldsWholeEntriesUpToItsLastTableAndTheRestIsReplayed(int crashPoint) {
    lone.configure(ShardFormat.VERSION, CONFIGURATION);
    lone.reopen(() -> lone.store.sync());
    lone.node.disk().crashAtWrite(crashPoint);
    int lastTable = 0;
    for (int entry = 1; entry < ITEMS.length && lone.node.isUp(); entry++) {
      apply(entry);
      CompletableFuture<Void> stored = lone.shard.writeBack();
      lone.world.runFor(Duration.ofSeconds(1));
      lastTable = stored.isDone() && ITEMS[entry] - ITEMS[entry - 1] > 100 ? entry : lastTable;
    }
    assertThat(lone.node.isUp()).isFalse();

    lone.restart();
    int kept =
        IntStream.range(0, ITEMS.length)
            .filter(entry -> lone.shard.sequence() == 1 + ITEMS[entry] + entry)
            .findAny()
            .orElseThrow();
    assertThat(kept).isGreaterThanOrEqualTo(lastTable);
    checkHolds(kept);

    IntStream.range(kept + 1, ITEMS.length).forEach(this::apply);
    lone.reopen();
    checkHolds(ITEMS.length - 1);
  }

  /** It adds items, and changes one that all entries share. */
  private void apply(int entry) {
    List<Change> changes = new ArrayList<>(List.of(put(-1, entry)));
    IntStream.range(ITEMS[entry - 1], ITEMS[entry]).forEach(item -> changes.add(put(item, 1)));
    lone.apply(ShardFormat.VERSION, changes);
  }

  private void checkHolds(int entries) {
    assertThat(cell(-1).fields()).isEqualTo(entries == 0 ? null : value(-1, entries));
    for (int item = 0; item < ITEMS[ITEMS.length - 1]; item++) {
      assertThat(cell(item).fields()).isEqualTo(item < ITEMS[entries] ? value(item, 1) : null);
    }
  }

  private Cell cell(int item) {
    return lone.shard.wholeRow(ItemId.of("i" + item)).cell(CATALOG);
  }

  private static Change put(int item, long version) {
    return new Change.Put(
        ItemId.of("i" + item), CATALOG, Version.of(version), value(item, version));
  }

  /** New words keep coming, and a value cannot be read without its words. */
  private static Fields value(int item, long version) {
    return Fields.of(
        "a title",
        new Random(item + 100_003 * version)
            .ints(40, 0, 30)
            .mapToObj(word -> "word" + (word + item / 5))
            .collect(Collectors.joining(" ")));
  }
}
