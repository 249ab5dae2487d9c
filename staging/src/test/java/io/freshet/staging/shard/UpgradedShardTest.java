package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.ShardState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a shard does about the damage that release 0.3.0 could leave in it. */
class UpgradedShardTest {
  private static final int OLD = 3;
  private static final String WITHOUT =
      "owner: catalog\ngroups:\n  catalog: {fields: {by: keyword}}\n";
  private static final String WITH =
      WITHOUT + "  creator: {link: catalog.by, fields: {name: text}}\n";
  private static final int CREATOR = 1;
  private static final int BULK_LIST = 2 * CREATOR + 1;
  private static final ItemId KEPT = ItemId.of("kept");

  private final LoneShard lone = new LoneShard(1 << 20);
  private Configuration configuration = Configuration.parse(WITH);

  private void install(Configuration next) {
    configuration = next;
    lone.configure(OLD, next);
  }

  private void load() {
    install(configuration);
    Change row = new Change.Put(KEPT, 0, Version.of(1), Fields.of("ada"));
    lone.apply(
        OLD, LogEntry.newBuilder().addBatches(LoneShard.batchOf(List.of(row)).setBulk(true)));
  }

  private void rebuild(String yaml) {
    install(configuration.next(yaml).next());
    install(Transition.switchOver(configuration));
    install(Transition.retire(configuration));
  }

  private static KeyValueStore.Write debtKey(int list, ItemId id) {
    byte[] prefix = ByteBuffer.allocate(5).put((byte) 'o').putInt(list).array();
    return new KeyValueStore.Write(RowKeys.withId(prefix, id, 0), new byte[0]);
  }

  @Test
  void keysThatStandForNoDebtAreDroppedWhenItsStoreIsOpened() {
    load();
    rebuild(WITHOUT);

    lone.reopen(() -> {
      ShardState state =
          ShardFormat.stateOf(lone.store.get(ShardFormat.STATE_KEY)).toBuilder()
              .setFormat(OLD)
              .putDebts(BULK_LIST - 1, -1)
              .putDebts(BULK_LIST, 2)
              .build();
      lone.store.write(
          List.of(
              debtKey(BULK_LIST, ItemId.of("dropped")),
              debtKey(BULK_LIST - 1, KEPT),
              new KeyValueStore.Write(ShardFormat.STATE_KEY, state.toByteArray())));
    });

    assertThat(lone.shard.debts.owingFrom(0, 10)).containsExactly(KEPT);
    assertThat(lone.shard.debts.owed(CREATOR)).isEqualTo(1);
  }

  @Test
  void valuesPastTheLimitAreFoundInItsStoreAndListedUntilTheyShrink() {
    install(configuration);
    for (int item = 0; item < 3; item++) {
      Fields value = Fields.of(null, "x".repeat(List.of(9 << 20, 3 << 20, 1 << 20).get(item)));
      lone.apply(OLD, List.of(new Change.Put(ItemId.of("i" + item), 0, Version.of(1), value)));
    }
    lone.reopen(() -> {
      ShardState state =
          ShardFormat.stateOf(lone.store.get(ShardFormat.STATE_KEY)).toBuilder()
              .setFormat(OLD)
              .clearOversized()
              .build();
      lone.store.write(
          List.of(new KeyValueStore.Write(ShardFormat.STATE_KEY, state.toByteArray())));
    });
    assertThat(oversized()).isEmpty();
    assertThat(lone.shard.oversized().mayStopASplit()).isTrue();
    lone.reopen();
    lone.world.runFor(Duration.ofSeconds(1));
    lone.reopen();
    assertThat(oversized()).containsExactly("i0", "i1");
    assertThat(lone.shard.oversized().mayStopASplit()).isTrue();

    lone.apply(
        ShardFormat.VERSION,
        List.of(new Change.Put(ItemId.of("i0"), 0, Version.of(2), Fields.EMPTY)));
    assertThat(oversized()).containsExactly("i1");
    assertThat(lone.shard.oversized().mayStopASplit()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 30, 0", "10, 30, 0", "3000, 0, 0", "0, 3000, 10", "1000, 3000, 500"})
  void rowsWithoutAnOwnerAreCountedInAStoreThatKeptNoCount(int items, int waiting, int error) {
    install(Configuration.parse(WITHOUT + "  stats: {fields: {views: long}}\n"));
    lone.apply(
        OLD,
        IntStream.range(0, items + waiting)
            .<Change>mapToObj(n ->
                new Change.Put(ItemId.of("i" + n), n < items ? 0 : 1, Version.of(1), Fields.EMPTY))
            .toList());
    lone.reopen();
    assertThat(lone.shard.livingRows()).isEqualTo(items + waiting);

    lone.reopen(() -> {
      ShardState state =
          ShardFormat.stateOf(lone.store.get(ShardFormat.STATE_KEY)).toBuilder()
              .clearLivingRows()
              .build();
      lone.store.write(
          List.of(new KeyValueStore.Write(ShardFormat.STATE_KEY, state.toByteArray())));
    });
    long found = lone.shard.livingRows();
    assertThat(found).isBetween((long) items + waiting - error, (long) items + waiting + error);

    lone.apply(OLD, List.of(new Change.Delete(ItemId.of("i0"), 0, Version.of(2))));
    assertThat(lone.shard.livingRows()).isEqualTo(found - 1);
  }

  private List<String> oversized() {
    return lone.shard.oversized().largest().stream()
        .map(value -> value.getId().toStringUtf8())
        .toList();
  }

  @Test
  void theFirstNewEntryBeginsTheBackfillOfAGroupThatIsComingBack() {
    load();
    rebuild(WITHOUT);
    install(configuration.next(WITH).next());
    assertThat(lone.shard.links.backfill(CREATOR)).isNull();
    assertThat(lone.shard.awaitsUpgrade()).isTrue();

    lone.apply(ShardFormat.VERSION, LogEntry.newBuilder());
    lone.reopen();

    assertThat(lone.shard.awaitsUpgrade()).isFalse();
    assertThat(lone.shard.links.backfill(CREATOR)).isNotNull();
    assertThat(requireNonNull(lone.shard.linkedGroup(CREATOR)).name()).isEqualTo("creator");
  }

  @Test
  void aGroupThatCannotHaveBeenRemovedNeedsNoBackfill() {
    load();

    lone.apply(ShardFormat.VERSION, LogEntry.newBuilder());

    assertThat(lone.shard.links.backfill(CREATOR)).isNull();
  }
}
