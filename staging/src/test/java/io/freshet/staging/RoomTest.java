package io.freshet.staging;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.THROTTLED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.staging.wire.Atomicity;
import io.freshet.staging.wire.Claim;
import io.freshet.staging.wire.RoomReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoomTest {
  private static final RoomReport PLENTY =
      RoomReport.newBuilder().setSlots(1 << 30).setItemBytes(1 << 20).build();
  private static final RoomReport SHORT = refusing(Claim.CLAIM_BULK_ROWS);
  static final RoomReport NO_MEMORY = refusing(Claim.CLAIM_VALUES);
  private static final RoomReport NO_RESERVE = refusing(Claim.CLAIM_RESERVE);
  private static final RoomReport FULL = refusing(Claim.CLAIM_EDITS);
  private static final RoomReport NO_DISK =
      PLENTY.toBuilder().setDiskRefuses(Claim.CLAIM_ITEMS).build();
  private static final int SHARDS = 3;
  private static final Origin LIVE = Origin.live("test");
  private static final Origin ATOMIC = LIVE.with(Atomicity.OWING_FAILURES);
  private static final Origin BULK = Origin.bulk("test");

  private final StagingCluster cluster =
      new StagingCluster(
          1,
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            quality: {fields: {score: double}}
            specs: {fields: {a: long, b: long, c: long}}
            transcript: {fields: {words: text}}
            moderation: {fields: {state: keyword}, hide_when: {state: [down]}}
            review:
              versions: staging
              fields: {state: keyword, evidence: text}
              hide_when: {state: [down]}
          sources:
            verdicts: {type: kafka, brokers: "127.0.0.1:9", topic: verdicts, group: moderation}
          """);

  private static RoomReport refusing(Claim claim) {
    return PLENTY.toBuilder().setMemoryRefuses(claim).build();
  }

  @BeforeEach
  void fill() {
    cluster.write(List.of(put("old", "catalog", 1), put("doomed", "catalog", 1)));
  }

  @Test
  void shortNodeStopsOnlyBulkRowsThatAdd() {
    report(2, SHORT);
    assertThat(
            write(
                BULK, put("new", "catalog", 1), put("old", "catalog", 2), put("old", "quality", 1)))
        .containsExactly(THROTTLED, APPLIED, THROTTLED);
    assertThat(write(LIVE, put("new", "catalog", 1))).containsExactly(APPLIED);
    assertThat(cluster.world.await(cluster.staging().status(0)).noRoom())
        .startsWith("there is no room for new bulk rows, because node c:1 is short of memory");
  }

  @Test
  void nodeOutOfHeapStopsNewItemsButNoUpdateDeleteOrTakedown() {
    report(1, NO_MEMORY);
    assertThat(
            write(
                LIVE,
                put("new", "catalog", 1),
                put("old", "catalog", 2),
                takedown("new"),
                put("unknown", "moderation", 1),
                put("old", "quality", 1),
                put("other", "quality", 1),
                new Change.Delete(
                    ItemId.of("doomed"), cluster.configuration().owner(), Version.of(2))))
        .containsExactly(THROTTLED, APPLIED, APPLIED, APPLIED, APPLIED, THROTTLED, APPLIED);

    // A line that hides nothing needs no room there either. It only keeps its place in its item.
    Change approval = put("next", "moderation", 1);
    assertThat(write(LIVE, put("next", "catalog", 1), approval)).containsOnly(THROTTLED);
    assertThat(write(LIVE, approval, put("next", "catalog", 1)))
        .containsExactly(APPLIED, THROTTLED);
    assertThat(write(LIVE, put("new", "catalog", 1))).containsExactly(THROTTLED);

    cluster.world.runFor(Duration.ofSeconds(6));
    assertThat(write(LIVE, put("new", "catalog", 1))).containsExactly(APPLIED);
  }

  @Test
  void fullDisksStopLiveItemsOnlyOnceTheRestAreNoMajority() {
    report(1, NO_DISK);
    assertThat(write(LIVE, put("first", "catalog", 1))).containsExactly(APPLIED);
    report(2, NO_DISK);
    assertThat(write(LIVE, put("second", "catalog", 1))).containsExactly(THROTTLED);
  }

  @Test
  void spentDisksStopEditsOnlyOnceTheRestAreNoMajority() {
    RoomReport spent = PLENTY.toBuilder().setDiskRefuses(Claim.CLAIM_EDITS).build();
    write(LIVE, specs("old", 1, 1L));
    report(1, spent);
    assertThat(write(LIVE, specs("old", 2, 2L), put("first", "catalog", 1))).containsOnly(APPLIED);
    report(2, NO_DISK);
    assertThat(write(LIVE, specs("old", 3, 3L), put("second", "catalog", 1)))
        .containsExactly(APPLIED, THROTTLED);
    report(2, spent);
    assertThat(write(LIVE, specs("old", 4, 4L), takedown("doomed")))
        .containsExactly(THROTTLED, APPLIED);
  }

  @Test
  void aTakedownPassesWhereTheLogTakesNoOrdinaryEntry() {
    List.of(0, 1, 2).forEach(node -> cluster.node(node).disk().leaveFree(50 << 20));
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(write(LIVE, put("old", "catalog", 2))).doesNotContain(APPLIED);
    assertThat(write(LIVE, takedown("doomed"))).containsExactly(APPLIED);
  }

  @Test
  void newValuesOfExistingItemsFillSlots() {
    report(1, PLENTY.toBuilder().setSlots(2 * SHARDS).build());
    assertThat(write(LIVE, specs("old", 1, 1L, 2L, null), specs("old", 2, 1L, 2L, 3L)))
        .containsExactly(APPLIED, THROTTLED);
    assertThat(
            write(
                LIVE,
                specs("old", 2, 5L, 6L, null),
                specs("old", 3, 5L, 6L, 7L),
                put("new", "catalog", 1),
                put("unknown", "moderation", 1)))
        .containsExactly(APPLIED, THROTTLED, THROTTLED, APPLIED);

    report(1, NO_RESERVE);
    assertThat(write(LIVE, put("other", "moderation", 1), put("unknown", "moderation", 2)))
        .containsExactly(THROTTLED, APPLIED);

    report(1, PLENTY.toBuilder().setSlots(2 * SHARDS).build());
    assertThat(write(LIVE, specs("old", 3, 5L, 6L, 7L))).containsExactly(APPLIED);
  }

  @Test
  void anItemGrowsNoLargerThanItsNodesCanIndex() {
    limitItemsTo(10_000);
    assertThat(write(LIVE, text("catalog", 2, 6000), text("transcript", 1, 6000)))
        .containsExactly(APPLIED, THROTTLED);
    assertThat(write(LIVE, text("transcript", 1, 6000))).containsExactly(THROTTLED);
    assertThat(write(LIVE, text("catalog", 3, 3000), text("transcript", 1, 6000)))
        .containsExactly(APPLIED, APPLIED);
  }

  @Test
  void aTakedownDoesNotPassAThrottledPatchWhoseResendWouldUndoIt() {
    limitItemsTo(10_000);
    write(LIVE, text("catalog", 2, 6000));
    Change inReview = review(1, Fields.of("in_review", "e".repeat(6000)));
    Change down = review(2, Fields.of("down"));

    assertThat(write(LIVE, inReview, down, takedown("old")))
        .containsExactly(THROTTLED, THROTTLED, APPLIED);
    assertThat(write(LIVE, text("catalog", 3, 10))).containsExactly(APPLIED);
    assertThat(write(LIVE, inReview, down)).containsExactly(APPLIED, APPLIED);
  }

  @Test
  void anApprovalPassesAThrottledEditOnlyTogetherWithALaterTakedown() {
    limitItemsTo(10_000);
    Change edit = text("catalog", 2, 12_000);
    Change approval = review(1, Fields.of("up"));

    assertThat(write(LIVE, edit, approval)).containsOnly(THROTTLED);
    assertThat(write(LIVE, edit, approval, review(2, Fields.of("down", "e".repeat(12_000)))))
        .containsOnly(THROTTLED);
    assertThat(write(LIVE, edit, approval, review(2, Fields.of("down"))))
        .containsExactly(THROTTLED, APPLIED, APPLIED);
  }

  @Test
  void aReleaseWaitsWithTheNextRowOfItsItemThatCanHide() {
    limitItemsTo(10_000);
    write(LIVE, takedown("old"));
    Change release = put("old", "moderation", 2);

    assertThat(write(ATOMIC, release, review(1, Fields.of("up", "e".repeat(12_000)))))
        .containsOnly(THROTTLED);
    assertThat(write(ATOMIC, release, review(1, Fields.of("up", "mended")))).containsOnly(APPLIED);
  }

  @Test
  void aLargeWriteIsNotCutBetweenTwoRowsOfAnItemThatCanHide() {
    List<Change> changes =
        List.of(review(1, Fields.of("up", "e".repeat(600_000))), put("old", "moderation", 2));

    List<WriteResult> results =
        cluster.world.await(cluster.staging().write(cluster.configuration(), ATOMIC, changes));

    assertThat(results).extracting(WriteResult::outcome).containsOnly(APPLIED);
    assertThat(results.getLast().sequence()).isEqualTo(results.getFirst().sequence());
  }

  @Test
  void anEntryThatIsFullOfRewritesEndsBetweenTwoItemsOfAnAtomicWrite() {
    write(LIVE, review(1, Fields.of("open", "e".repeat(500_000))));
    List<Change> patches =
        LongStream.range(2, 42).mapToObj(seq -> review(seq, Fields.of("s" + seq))).toList();

    List<WriteResult> results =
        cluster.world.await(cluster.staging().write(cluster.configuration(), ATOMIC, patches));

    assertThat(results).extracting(WriteResult::outcome).containsOnly(APPLIED);
    assertThat(results.getLast().sequence()).isEqualTo(results.getFirst().sequence());
  }

  @Test
  void groupWhoseChangeFailsIsOwedInTheSameStep() {
    int group = cluster.configuration().group("transcript").id();
    Fields unchanged = Fields.of(Fields.Marker.KEEP);
    Change baseless = new Change.Amend(ItemId.of("old"), group, Version.of(7), unchanged);

    assertThat(write(ATOMIC, put("old", "quality", 7), baseless))
        .containsExactly(APPLIED, Outcome.CONFLICT);
    assertThat(cluster.world.await(cluster.staging().read(baseless.id())).cell(group).owed())
        .isEqualTo(Version.of(7));
  }

  private Change takedown(String id) {
    return put(id, "moderation", 1, Fields.of("down"));
  }

  private Change review(long seq, Fields fields) {
    int group = cluster.configuration().group("review").id();
    return new Change.Patch(ItemId.of("old"), group, fields, Fixtures.once(seq));
  }

  @Test
  void smallWritesThatRewriteALargeValueGoInManyEntriesAndWaitForTheCut() {
    write(LIVE, review(1, Fields.of("open", "e".repeat(500_000))));
    Change[] patches =
        LongStream.range(2, 102)
            .mapToObj(seq -> review(seq, Fields.of("state " + seq)))
            .toArray(Change[]::new);
    assertThat(write(LIVE, patches)).containsOnly(APPLIED);

    cluster.releases = false;
    assertThat(
            write(
                LIVE,
                review(200, Fields.of("a")),
                review(201, Fields.of("b")),
                review(202, Fields.of("c"))))
        .containsOnly(APPLIED);
    assertThat(write(LIVE, review(203, Fields.of("d")))).containsExactly(THROTTLED);
    assertThat(write(Origin.live("other"), put("old", "quality", 1))).containsExactly(APPLIED);
    assertThat(write(LIVE, review(204, Fields.of("down")))).containsExactly(APPLIED);
  }

  @Test
  void aNewLeaderCallsNothingUnservedForLongerThanItHasLed() {
    cluster.world.runFor(Duration.ofSeconds(30));
    int shard =
        IntStream.range(0, SHARDS)
            .filter(number -> cluster.leaderOf(number) != 0)
            .findFirst()
            .orElseThrow();
    cluster.releases = false;

    cluster.node(cluster.leaderOf(shard)).crash();

    assertThat(cluster.world.await(cluster.staging().status(shard)).unservedFor().values())
        .allMatch(age -> age.compareTo(Duration.ofSeconds(5)) < 0);
  }

  @Test
  void aNewLeaderSaysThatItCannotDateWhatItTookOverUntilThatIsServed() {
    cluster.world.runFor(Duration.ofSeconds(30));
    int shard =
        IntStream.range(0, SHARDS).filter(n -> cluster.leaderOf(n) != 0).findFirst().orElseThrow();
    BooleanSupplier undated = () -> cluster.world.await(cluster.staging().status(shard)).undated();
    cluster.releases = false;
    cluster.write(IntStream.range(0, 20).mapToObj(n -> takedown("item-" + n)).toList());
    assertThat(undated.getAsBoolean()).isFalse();

    cluster.node(cluster.leaderOf(shard)).crash();
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(undated.getAsBoolean()).isTrue();

    cluster.releases = true;
    cluster.eventually(() -> !undated.getAsBoolean());
  }

  @Test
  void writesInFlightTogetherTakeNoItemPastItsLimit() {
    limitItemsTo(10_000);

    List<CompletableFuture<List<WriteResult>>> sent =
        Stream.of("catalog", "transcript")
            .map(group ->
                cluster
                    .staging()
                    .write(
                        cluster.configuration(), Origin.live(group), List.of(text(group, 2, 6000))))
            .toList();

    assertThat(sent)
        .map(write -> cluster.world.await(write).getFirst().outcome())
        .containsExactlyInAnyOrder(APPLIED, THROTTLED);
  }

  @Test
  void aPatchCountsWithTheValueThatItIsMergedInto() {
    limitItemsTo(100_000);
    write(LIVE, text("catalog", 2, 97_500), review(1, Fields.of(null, "e".repeat(1400))));

    assertThat(write(LIVE, review(2, Fields.of("s".repeat(1400))))).containsExactly(THROTTLED);
    assertThat(write(LIVE, review(3, Fields.of("down")))).containsExactly(APPLIED);
  }

  @Test
  void takedownsOutlastTheReserve() {
    report(1, NO_RESERVE);
    assertThat(
            write(
                LIVE,
                takedown("old"),
                takedown("unknown"),
                put("doomed", "moderation", 1, Fields.of("ok"))))
        .containsExactly(APPLIED, APPLIED, THROTTLED);
  }

  @Test
  void takedownsOfUnknownIdsEndWithTheRoomAndThoseOfItemsNever() {
    report(1, FULL);
    assertThat(write(LIVE, takedown("unknown"), takedown("old"), put("unknown", "catalog", 1)))
        .containsExactly(THROTTLED, APPLIED, THROTTLED);

    report(1, NO_RESERVE);
    assertThat(write(LIVE, takedown("unknown"), put("unknown", "catalog", 1)))
        .containsExactly(APPLIED, THROTTLED);
  }

  @Test
  void connectorsTakedownsOfUnknownIdsGoOnPastTheRoom() {
    Origin connector = Origin.live("verdicts");
    report(1, FULL.toBuilder().setHasOverdraft(true).build());
    assertThat(write(LIVE, takedown("unknown"))).containsExactly(THROTTLED);
    assertThat(write(connector, takedown("unknown"), put("unknown", "catalog", 1)))
        .containsExactly(APPLIED, THROTTLED);

    report(1, FULL);
    assertThat(write(connector, takedown("another"))).containsExactly(THROTTLED);
  }

  @Test
  void fullDisksStopNoValueOfAnItemThatExists() {
    report(1, NO_DISK);
    report(2, NO_DISK);
    assertThat(write(LIVE, specs("old", 1, 1L), specs("new", 1, 1L)))
        .containsExactly(APPLIED, THROTTLED);
  }

  @Test
  void nodeThatEditsHaveFilledStopsThemButNoDeleteOrTakedown() {
    Fields title = Fields.of("title");
    write(LIVE, specs("old", 1, 1L), put("doomed", "catalog", 2, title));
    write(LIVE, put("old", "moderation", 1, Fields.of("ok")));
    report(1, NO_RESERVE);
    assertThat(write(LIVE, specs("old", 2, 2L))).containsExactly(APPLIED);

    report(1, FULL);
    assertThat(write(LIVE, specs("old", 3, 3L), put("old", "moderation", 2, Fields.of("down"))))
        .containsExactly(THROTTLED, APPLIED);
    assertThat(write(LIVE, put("old", "moderation", 3, Fields.of("ok")), put("old", "specs", 4)))
        .containsExactly(APPLIED, APPLIED);
    Change delete =
        new Change.DeleteLatest(
            ItemId.of("doomed"), cluster.configuration().owner(), new Change.Place(1, 1));
    assertThat(write(LIVE, put("doomed", "catalog", 3, title), delete)).doesNotContain(THROTTLED);
  }

  @Test
  void ownerThatCanHideStillTakesItemsDownWhileItsEditsAreStopped() {
    StagingCluster owned =
        new StagingCluster(
            1,
            """
            owner: catalog
            groups:
              catalog: {fields: {state: keyword}, hide_when: {state: [down]}}
            """);
    owned.write(List.of(put("a", "catalog", 1, Fields.of("ok"))));
    owned.write(List.of(put("b", "catalog", 1, Fields.of("ok"))));
    owned.service(1).room().report(FULL);
    owned.world.runFor(Duration.ofMillis(100));
    List<Change> changes =
        List.of(
            put("a", "catalog", 2, Fields.of("fine")), put("b", "catalog", 2, Fields.of("down")));
    assertThat(owned.world.await(owned.staging().write(owned.configuration(), LIVE, changes)))
        .extracting(WriteResult::outcome)
        .containsExactly(THROTTLED, APPLIED);
  }

  @Test
  void longTextsWaitForTheCutWhileOrdinaryWritesPassThem() {
    cluster.releases = false;
    for (int version = 2; version < 4; version++) {
      assertThat(write(LIVE, text("catalog", version, 900_000))).containsExactly(APPLIED);
    }
    assertThat(write(LIVE, text("catalog", 5, 900_000))).containsExactly(THROTTLED);
    assertThat(write(LIVE, text("transcript", 1, 100))).containsExactly(APPLIED);
    cluster.releases = true;
    assertThat(write(LIVE, text("transcript", 2, 100))).containsExactly(APPLIED);
    assertThat(write(LIVE, text("catalog", 5, 900_000))).containsExactly(APPLIED);
  }

  private Change specs(String id, long version, @Nullable Object... values) {
    return put(id, "specs", version, Fields.of(values));
  }

  private Change text(String group, long version, int bytes) {
    return put("old", group, version, Fields.of("x".repeat(bytes)));
  }

  private Change put(String id, String group, long version, Fields fields) {
    int groupId = cluster.configuration().group(group).id();
    return new Change.Put(ItemId.of(id), groupId, Version.of(version), fields);
  }

  private void limitItemsTo(long bytes) {
    report(1, PLENTY.toBuilder().setItemBytes(bytes).build());
  }

  private void report(int node, RoomReport room) {
    cluster.service(node).room().report(room);
    cluster.world.runFor(Duration.ofMillis(100));
  }

  private List<Outcome> write(Origin origin, Change... changes) {
    return cluster
        .world
        .await(cluster.staging().write(cluster.configuration(), origin, List.of(changes)))
        .stream()
        .map(WriteResult::outcome)
        .toList();
  }

  private Change put(String id, String group, long version) {
    return new Change.Put(
        ItemId.of(id),
        requireNonNull(cluster.configuration().group(group)).id(),
        Version.of(version),
        Fields.EMPTY);
  }
}
