package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.TOKENS;
import static io.freshet.staging.Fixtures.once;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.simulation.World;
import io.freshet.staging.Fixtures;
import io.freshet.staging.Staging;
import io.freshet.staging.client.ReadReplies;
import io.freshet.staging.leader.LeaderReads;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.RowPage;
import io.freshet.staging.wire.ScanQuestion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard with a tiny cache, written back and reopened at random, against rows kept in a map. */
class ShardTest {
  private final World world = new World(1);
  private final Environment env = world.node("a").environment();
  private final KeyValueStore store = env.disk().openStore("shard");
  private final Executor worker = env.workers().serial("write-back");
  private long budget = 6000;
  private Shard shard = open();
  private long index;

  @BeforeEach
  void configure() {
    shard.apply(
        ++index,
        LogEntry.newBuilder()
            .setFormat(ShardFormat.VERSION)
            .setConfiguration(CONFIGURATION.encode())
            .build()
            .toByteString());
  }

  private Shard open() {
    return new Shard(env, store, ShardFormat.stateOf(null), worker, () -> budget);
  }

  private void reopen() {
    world.await(shard.writeBack());
    world.await(shard.close());
    shard = open();
  }

  private Outcome apply(Change change, boolean bulk) {
    ByteWriter changes = new ByteWriter(16);
    ChangeCodec.write(changes, change);
    LogEntry entry =
        LogEntry.newBuilder()
            .setFormat(ShardFormat.VERSION)
            .addBatches(
                Batch.newBuilder().setBulk(bulk).setCount(1).setChanges(changes.toByteString()))
            .build();
    return ChangeCodec.readResult(
            new ByteReader(shard.apply(++index, entry.toByteString()).getFirst()), 0, 0)
        .outcome();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void rowsDebtsAndScansSurviveWriteBackEvictionAndReopening(long seed) {
    Random random = new Random(seed);
    SortedMap<ItemId, Row> model = new TreeMap<>();
    for (int step = 0; step < 4000; step++) {
      ItemId id = ItemId.of("item-" + (step / 100 + random.nextInt(40)));
      Row before = model.getOrDefault(id, Row.EMPTY);
      Change change = randomChange(random, id, before, step);
      boolean bulk = random.nextInt(4) == 0;
      // These reads end at any time, with changes, write-backs and evictions in between.
      shard.readAhead(List.of(Need.wholeRow(ItemId.of("item-" + (step / 100 + step % 40)))));
      WriteRules.Decision expected =
          new WriteRules(
                  CONFIGURATION,
                  before,
                  group -> {
                    throw new AssertionError();
                  },
                  bulk,
                  shard.sequence() + 1)
              .decide(change);
      assertThat(apply(change, bulk)).isEqualTo(expected.outcome());
      if (expected.row() != null) {
        model.put(id, expected.row());
      }
      assertThat(shard.wholeRow(id)).isEqualTo(model.getOrDefault(id, Row.EMPTY));
      switch (random.nextInt(200)) {
        case 0 -> reopen();
        case 1, 2, 3, 4 -> checkDebts(model);
        case 5 -> checkScan(model, random.nextLong(shard.sequence()));
        default -> world.runFor(Duration.ofNanos(random.nextInt(100_000)));
      }
    }
    checkScan(model, 0);
    assertThat(shard.items())
        .isEqualTo(
            model.values().stream()
                .map(row -> row.cell(CATALOG))
                .filter(owner -> owner.version() != null && !owner.isWithdrawn())
                .count());
    List<byte[]> largeValues = new ArrayList<>();
    store.scan(new byte[] {'v'}, new byte[] {'w'}, (key, _) -> largeValues.add(key));
    assertThat(largeValues)
        .hasSize(
            model.values().stream()
                .mapToInt(row -> (int) row.cells().stream().filter(Cell::carriesLargeValue).count())
                .sum());
  }

  @Test
  void aRowThatWasReadAheadIsNotKeptIfItMayHaveChangedAndBeenForgottenSince() {
    apply(put(CATALOG, 1, "old"), false);
    Row old = shard.wholeRow(A);
    long askedAt = shard.sequence();
    apply(put(CATALOG, 2, "new"), false);
    reopen();

    shard.rows.keepStored(A, old, askedAt);
    assertThat(shard.wholeRow(A).cell(CATALOG).version()).isEqualTo(Version.of(2));
  }

  @Test
  void aSeqThatIsUsedAgainForAnotherWriteIsRefusedAndNotCalledADuplicate() {
    Change first = new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1));
    apply(first, false);
    reopen();
    assertThat(apply(first, false)).isEqualTo(Outcome.DUPLICATE);
    for (Change other :
        List.of(
            new Change.Add(A, ENGAGEMENT, Fields.of(500L), once(1)),
            new Change.Add(ItemId.of("z"), ENGAGEMENT, Fields.of(1L), once(1)),
            new Change.Patch(A, ENGAGEMENT, Fields.of(1L), once(1)))) {
      assertThat(apply(other, false)).isEqualTo(Outcome.INVALID);
    }
  }

  @Test
  void aLateCopyOfAnAddThatMetATombstoneDoesNotCountForTheNewItem() {
    Change add = new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1));
    apply(new Change.Delete(A, CATALOG, Version.of(1)), false);
    assertThat(apply(add, false)).isEqualTo(Outcome.DELETED);
    apply(new Change.Create(A, CATALOG, Version.of(2), Fields.of("new")), false);
    reopen();
    assertThat(apply(add, false)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(shard.wholeRow(A).cell(ENGAGEMENT).version()).isNull();
  }

  @Test
  void aLateCopyOfAnExpectThatConflictedNeverAppliesButARetryDoes() {
    Change expectsNothing = new Change.Expect(A, ENGAGEMENT, null, Fields.of(7L), once(2));
    apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)), false);
    assertThat(apply(expectsNothing, false)).isEqualTo(Outcome.CONFLICT);
    apply(new Change.Delete(A, CATALOG, Version.of(1)), false);
    apply(new Change.Create(A, CATALOG, Version.of(2), Fields.of("new")), false);
    reopen();
    assertThat(apply(expectsNothing, false)).isEqualTo(Outcome.CONFLICT);
    assertThat(shard.wholeRow(A).cell(ENGAGEMENT).version()).isNull();

    apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(3)), false);
    Change retry = new Change.Expect(A, ENGAGEMENT, Version.of(2), Fields.of(8L), once(2));
    assertThat(apply(retry, false)).isEqualTo(Outcome.APPLIED);
    assertThat(apply(retry, false)).isEqualTo(Outcome.DUPLICATE);
  }

  @Test
  void aWindowStoredWithoutFingerprintsStillKnowsItsSeqs() {
    // A floor of 128, and the seqs 130 and 131.
    shard.sideKeys.put(new byte[] {WriterWindows.KEY, 'w'}, new byte[] {(byte) 0x80, 1, 2, 1});
    assertThat(
            LongStream.of(127, 131, 129)
                .mapToObj(
                    seq -> apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(seq)), false)))
        .containsExactly(Outcome.INVALID, Outcome.DUPLICATE, Outcome.APPLIED);
  }

  @Test
  void theConflictsOfOneEntryCarryABoundedAmountOfStoredValues() {
    budget = Long.MAX_VALUE / 4;
    apply(new Change.Expect(A, ENGAGEMENT, null, Fields.of(1L, "x".repeat(1 << 20)), null), false);
    ByteWriter changes = new ByteWriter(16);
    LogEntry.Builder entry = LogEntry.newBuilder().setFormat(ShardFormat.VERSION);
    ChangeCodec.write(changes, new Change.Expect(A, ENGAGEMENT, null, Fields.of(2L), null));
    for (int batch = 0; batch < 50; batch++) {
      entry.addBatches(Batch.newBuilder().setCount(1).setChanges(changes.toByteString()));
    }
    List<WriteResult> results =
        shard.apply(++index, entry.build().toByteString()).stream()
            .map(bytes -> ChangeCodec.readResult(new ByteReader(bytes), 0, 0))
            .toList();
    assertThat(results).allMatch(result -> result.outcome() == Outcome.CONFLICT);
    assertThat(results.subList(0, 4)).allMatch(result -> result.current() != null);
    assertThat(results.subList(4, 50))
        .allMatch(result -> result.current() == null && result.version() == null);
  }

  @Test
  void writersThatASmallerBudgetHoldsBackDoNotWaitForAnotherEntry() {
    apply(Fixtures.put(Fixtures.CATALOG, 1, "x".repeat(3000)), false);
    budget /= 3;
    assertThat(shard.isBehindOnWriteBack()).isTrue();
    world.runFor(Duration.ofSeconds(1));
    assertThat(shard.isBehindOnWriteBack()).isFalse();
  }

  @Test
  void aWriteBackStoresOneMomentThoughRowsChangeWhileItRuns() {
    shard = new Shard(env, store, ShardFormat.stateOf(null), worker, () -> Long.MAX_VALUE);
    configure();
    Random random = new Random(1);
    List<ItemId> ids = IntStream.range(0, 20_000).mapToObj(i -> ItemId.of("item-" + i)).toList();
    ids.forEach(
        id -> apply(new Change.Put(id, CATALOG, Version.of(1), Fields.of("a".repeat(60))), false));
    List<Row> moment = ids.stream().map(shard::wholeRow).toList();

    CompletableFuture<Void> stored = shard.writeBack();
    long version = 1;
    while (!stored.isDone()) {
      ItemId id = ids.get(random.nextInt(ids.size()));
      apply(
          new Change.Put(
              id, CATALOG, Version.of(++version), Fields.of("b".repeat(random.nextInt(90)))),
          false);
      world.runFor(Duration.ofNanos(1000));
    }

    assertThat(version).isGreaterThan(100);
    assertThat(ids.stream().map(open()::wholeRow)).isEqualTo(moment);
  }

  private static Change randomChange(Random random, ItemId id, Row row, int step) {
    Version version = Version.of(step + random.nextInt(60));
    Fields text = Fields.of("t".repeat(random.nextInt(80)));
    Version owedTokens = row.cell(TOKENS).owed();
    if (random.nextInt(8) == 0) {
      int group = random.nextInt(2);
      return switch (random.nextInt(5)) {
        case 0 -> new Change.Withdraw(id, group, row.cell(group).version(), null);
        case 1 -> new Change.Withhold(id, group, version, step + 1);
        case 2 -> new Change.Release(id, group, Holds.stampOf(row.cell(group)));
        case 3 -> new Change.Correct(id, group, version, text, row.sequence(), null);
        default -> new Change.Create(id, CATALOG, version, text);
      };
    }
    return switch (random.nextInt(100) / 12) {
      case 0, 1 -> new Change.Put(id, CATALOG, version, text);
      case 2, 3 -> new Change.Put(id, MODERATION, version, text);
      case 4 -> new Change.Announce(id, random.nextInt(2), version);
      case 5, 6 -> new Change.Put(id, TOKENS, owedTokens == null ? version : owedTokens, text);
      case 7 -> new Change.Patch(id, ENGAGEMENT, Fields.of(null, text.get(0)), once(step));
      default ->
          random.nextInt(4) == 0
              ? new Change.Delete(id, CATALOG, version)
              : new Change.Add(id, ENGAGEMENT, Fields.of(1L), once(step));
    };
  }

  private void checkDebts(SortedMap<ItemId, Row> model) {
    for (int group : List.of(CATALOG, MODERATION, TOKENS)) {
      List<ItemId> listed = new ArrayList<>();
      for (boolean bulk : List.of(false, true)) {
        for (List<ItemId> page = shard.debts.owing(group, bulk, null, 7);
            !page.isEmpty();
            page = shard.debts.owing(group, bulk, page.getLast(), 7)) {
          listed.addAll(page);
        }
      }
      assertThat(listed)
          .containsExactlyInAnyOrderElementsOf(
              model.keySet().stream()
                  .filter(
                      id -> !model.get(id).isDeleted() && model.get(id).cell(group).owed() != null)
                  .toList());
      assertThat(shard.debts.owed(group)).isEqualTo(listed.size());
    }
  }

  private void checkScan(SortedMap<ItemId, Row> model, long after) {
    RowFetcher fetcher = new RowFetcher(env);
    List<Staging.Item> scanned = new ArrayList<>();
    ScanQuestion.Builder request = ScanQuestion.newBuilder().setChangedAfter(after).setLimit(9);
    do {
      RowPage reply =
          world.await(
              LeaderReads.scan(fetcher, shard, request.build(), RowFetcher.Extent.WHOLE_ROWS));
      scanned.addAll(ReadReplies.toPage(reply).items());
      request.setFrom(reply.getNext());
    } while (!request.getFrom().isEmpty());
    assertThat(scanned)
        .isEqualTo(
            model.entrySet().stream()
                .filter(item -> item.getValue().sequence() > after)
                .map(item -> new Staging.Item(item.getKey(), item.getValue()))
                .toList());
  }

  @Test
  void aResentAddIsAppliedOnceInAnyOrderAndAcrossARestart() {
    for (long seq : List.of(5L, 3L, 9L)) {
      assertThat(apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(seq)), false))
          .isEqualTo(Outcome.APPLIED);
    }
    reopen();
    assertThat(apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(3)), false))
        .isEqualTo(Outcome.DUPLICATE);
    assertThat(apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(4)), false))
        .isEqualTo(Outcome.APPLIED);
    assertThat(shard.wholeRow(A).cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(4L));
  }

  @Test
  void aSeqOlderThanTheWindowIsRefusedAndNeverAppliedTwice() {
    for (long seq = 1; seq <= 2 * WriterWindows.REMEMBERED; seq++) {
      apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(seq)), false);
    }
    reopen();
    assertThat(
            apply(
                new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(WriterWindows.REMEMBERED)),
                false))
        .isEqualTo(Outcome.INVALID);
    assertThat(
            apply(
                new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(WriterWindows.REMEMBERED + 1)),
                false))
        .isEqualTo(Outcome.DUPLICATE);
  }

  @Test
  void aFetchCarriesOnlyTheLargeValuesThatChangedOrCanHide() {
    Fields longState = Fields.of("s".repeat(99));
    apply(put(CATALOG, 1, "t".repeat(99)), false);
    apply(new Change.Put(A, MODERATION, Version.of(1), longState), false);
    long after = shard.sequence();
    apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)), false);
    apply(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(2)), false);

    FetchReply reply = new RowFetcher(env).noticedAfter(shard, after);

    ByteReader in = new ByteReader(reply.getRows());
    assertThat(ItemId.fromUtf8(in.sized())).isEqualTo(A);
    Row row = Row.wrap(in.sized());
    assertThat(in.hasMore()).isFalse();
    assertThat(row.cell(CATALOG).isLeftOut()).isTrue();
    assertThat(row.cell(MODERATION).fields()).isEqualTo(longState);
    assertThat(row.cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(2L));
    reopen();
    assertThat(new RowFetcher(env).noticedAfter(shard, after).getTooOld()).isTrue();
  }
}
