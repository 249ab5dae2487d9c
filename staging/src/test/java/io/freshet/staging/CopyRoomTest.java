package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.Claim;
import io.freshet.staging.wire.RoomReport;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copies of a parent take room in the shards of its items. */
class CopyRoomTest {
  private static final int ITEMS = 900;
  private static final int WAITING = 2400;
  private static final int SHARDS = 3;
  private static final int CREATOR = 1;
  private static final int SLOTS_A_COPY = 2;
  private static final Fields OK = Fields.of("ok", 1L);
  private static final Fields BANNED = Fields.of("banned", 1L);

  private final StagingCluster cluster =
      new StagingCluster(
          1,
          """
          owner: catalog
          groups:
            catalog: {fields: {creator_id: keyword}}
            creator:
              link: catalog.creator_id
              fields: {state: keyword, fans: long}
              hide_when: {state: [banned]}
          """);

  @BeforeEach
  void linkItemsToAParentThatIsNotWritten() {
    cluster.settle(
        cluster.write(IntStream.range(0, ITEMS).mapToObj(item -> link(item, 1, "ada")).toList()));
  }

  private static Change link(int item, long version, String creator) {
    return new Change.Put(ItemId.of("item-" + item), 0, Version.of(version), Fields.of(creator));
  }

  private static Change parent(String name, long version, Fields value) {
    return new Change.Put(ItemId.of(name), CREATOR, Version.of(version), value);
  }

  private void grant(long copiesAShard) {
    report(RoomReport.newBuilder().setSlots(copiesAShard * SLOTS_A_COPY * SHARDS));
  }

  private void leaveOnlyTheReserve() {
    report(RoomReport.newBuilder().setMemoryRefuses(Claim.CLAIM_VALUES).setSlots(1 << 20));
  }

  private void spendTheReserve() {
    report(RoomReport.newBuilder().setMemoryRefuses(Claim.CLAIM_RESERVE));
  }

  private void report(RoomReport.Builder room) {
    cluster.service(1).room().report(room.setItemBytes(1 << 20).build());
    cluster.world.runFor(Duration.ofMillis(100));
  }

  private long copiesOf(Fields value) {
    cluster.world.runFor(Duration.ofSeconds(2));
    return cluster.items().stream()
        .filter(item -> value.equals(item.row().cell(CREATOR).fields()))
        .count();
  }

  @Test
  void fanOutAddsNoMoreThanIsGrantedAndGoesOnWithTheNextGrant() {
    // Each new leader has a grant of its own to spend.
    cluster.world.runFor(Duration.ofSeconds(30));
    grant(100);
    cluster.write(List.of(parent("ada", 1, OK)));
    assertThat(copiesOf(OK)).isBetween(290L, 300L);

    grant(ITEMS);
    assertThat(copiesOf(OK)).isEqualTo(ITEMS);

    spendTheReserve();
    cluster.write(List.of(parent("ada", 2, Fields.of("ok", 2L))));
    assertThat(copiesOf(Fields.of("ok", 2L))).isEqualTo(ITEMS);
  }

  private void expectReports() {
    cluster.world.runFor(Duration.ofSeconds(30));
    IntStream.range(0, SHARDS).forEach(node -> cluster.service(node).room().expectReports());
  }

  private void grantPlenty(int node, RoomReport.Builder room) {
    cluster.service(node).room().report(room.setSlots(1 << 30).setItemBytes(1 << 20).build());
  }

  @Test
  void fanOutWaitsUntilASearchNodeKnowsItsRoom() {
    expectReports();
    cluster.write(List.of(parent("ada", 1, OK)));
    assertThat(copiesOf(OK)).isZero();

    grantPlenty(1, RoomReport.newBuilder().setIsOpening(true));
    assertThat(copiesOf(OK)).isZero();
    grantPlenty(1, RoomReport.newBuilder().addAllShardsBehind(List.of(0, 1, 2)));
    assertThat(copiesOf(OK)).isZero();

    // One node that loads holds up nothing while another serves.
    grantPlenty(1, RoomReport.newBuilder().setIsOpening(true));
    grantPlenty(2, RoomReport.newBuilder());
    assertThat(copiesOf(OK)).isEqualTo(ITEMS);
  }

  @Test
  void grantsGoAroundACutLink() {
    expectReports();
    cluster.world.network().partition(List.of(cluster.node(1).id()), List.of(cluster.node(2).id()));
    cluster.write(List.of(parent("ada", 1, OK)));

    for (int second = 0; second < 10; second++) {
      grantPlenty(1, RoomReport.newBuilder());
      cluster.world.runFor(Duration.ofSeconds(1));
    }
    assertThat(copiesOf(OK)).isEqualTo(ITEMS);
  }

  @Test
  void editsAndBansGoOnWhileNoSearchNodeKnowsItsRoom() {
    cluster.settle(cluster.write(List.of(parent("ada", 1, Fields.of("ok")))));
    expectReports();
    cluster.write(List.of(parent("ada", 2, Fields.of("fine"))));
    assertThat(copiesOf(Fields.of("fine"))).isEqualTo(ITEMS);

    cluster.write(List.of(parent("ada", 3, BANNED)));
    assertThat(waitingOutOfSight()).isEqualTo(ITEMS);
    grant(ITEMS);
    assertThat(copiesOf(BANNED)).isEqualTo(ITEMS);
  }

  @Test
  void lateCopiesAreUnservedSinceTheirParentChanged() {
    cluster.world.runFor(Duration.ofSeconds(30));
    leaveOnlyTheReserve();
    cluster.write(List.of(parent("ada", 1, OK)));
    cluster.world.runFor(Duration.ofSeconds(3));
    cluster.releases = false;
    grant(ITEMS);
    assertThat(copiesOf(OK)).isEqualTo(ITEMS);
    assertThat(hasSpread()).isTrue();
    assertThat(unservedByShard()).allMatch(age -> age.compareTo(Duration.ofSeconds(5)) >= 0);

    cluster.releases = true;
    cluster.eventually(() -> unservedByShard().stream().allMatch(Duration::isZero));
    cluster.releases = false;
    cluster.write(List.of(parent("ada", 2, Fields.of("ok", 2L))));
    assertThat(copiesOf(Fields.of("ok", 2L))).isEqualTo(ITEMS);
    assertThat(unservedByShard()).allMatch(age -> age.compareTo(Duration.ofSeconds(3)) < 0);
  }

  private List<Duration> unservedByShard() {
    return IntStream.range(0, SHARDS)
        .mapToObj(shard -> cluster.world.await(cluster.staging().status(shard)))
        .map(status -> status.unservedFor().getOrDefault(CREATOR, Duration.ZERO))
        .toList();
  }

  @Test
  void importedParentWaitsWhileANodeIsShort() {
    Change row = parent("ada", 2, OK);
    cluster.settle(cluster.write(List.of(parent("ada", 1, Fields.EMPTY))));
    report(RoomReport.newBuilder().setSlots(1 << 20).setDiskRefuses(Claim.CLAIM_BULK_ROWS));
    cluster.world.await(
        cluster.staging().write(cluster.configuration(), Origin.bulk("job"), List.of(row)));
    assertThat(copiesOf(OK)).isZero();

    cluster.world.runFor(Duration.ofSeconds(5));
    assertThat(copiesOf(OK)).isEqualTo(ITEMS);
  }

  @Test
  void banPassesAnyNumberOfFanOutsThatWait() {
    List<Integer> others = IntStream.range(ITEMS, ITEMS + 1800).boxed().toList();
    cluster.settle(cluster.write(others.stream().map(n -> link(n, 1, "c" + n)).toList()));
    cluster.settle(
        cluster.write(others.stream().map(n -> parent("c" + n, 1, Fields.EMPTY)).toList()));
    leaveOnlyTheReserve();
    cluster.write(others.stream().map(n -> parent("c" + n, 2, OK)).toList());

    cluster.write(List.of(parent("ada", 1, BANNED)));

    assertThat(copiesOf(BANNED)).isEqualTo(ITEMS);
    assertThat(copiesOf(OK)).isZero();
  }

  private void letManyFanOutsWait() {
    cluster.world.runFor(Duration.ofSeconds(30));
    List<Integer> others = IntStream.range(ITEMS, ITEMS + WAITING).boxed().toList();
    cluster.settle(cluster.write(others.stream().map(n -> link(n, 1, "c" + n)).toList()));
    cluster.settle(
        cluster.write(others.stream().map(n -> parent("c" + n, 1, Fields.EMPTY)).toList()));
    cluster.settle(cluster.write(List.of(parent("ada", 1, Fields.of("ok", 2L)))));
    leaveOnlyTheReserve();
    cluster.write(others.stream().map(n -> parent("c" + n, 2, OK)).toList());
  }

  @Test
  void editPassesFanOutsThatWaitAndTheyEndOnceThereIsRoom() {
    letManyFanOutsWait();
    Fields edited = Fields.of("ok", 3L);
    var written = cluster.write(List.of(parent("ada", 2, edited)));
    assertThat(copiesOf(edited)).isEqualTo(ITEMS);
    assertThat(copiesOf(OK)).isZero();

    grant(WAITING);
    cluster.settle(written);
    cluster.eventually(this::hasSpread);
    assertThat(copiesOf(OK)).isEqualTo(WAITING);
  }

  @Test
  void importedBanPassesFanOutsThatWait() {
    letManyFanOutsWait();
    var _ =
        cluster
            .staging()
            .write(cluster.configuration(), Origin.bulk("job"), List.of(parent("ada", 2, BANNED)));
    assertThat(copiesOf(BANNED)).isEqualTo(ITEMS);
    assertThat(copiesOf(OK)).isZero();
  }

  /** Those whose group is owed and has no value, so that they are hidden. */
  private long waitingOutOfSight() {
    cluster.world.runFor(Duration.ofSeconds(2));
    return cluster.items().stream()
        .map(item -> item.row().cell(CREATOR))
        .filter(cell -> cell.owed() != null && cell.version() == null)
        .count();
  }

  private boolean hasSpread() {
    return IntStream.range(0, SHARDS)
        .allMatch(shard -> cluster.machine(shard).links().unspread(0, 1).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void banWithNoRoomHidesItsItemsUntilTheirCopiesFit(boolean isLifted) {
    cluster.world.runFor(Duration.ofSeconds(30));
    grant(100);
    cluster.write(List.of(parent("ada", 1, BANNED)));
    assertThat(waitingOutOfSight()).isBetween(ITEMS - 300L, ITEMS - 290L);
    spendTheReserve();
    assertThat(copiesOf(BANNED) + waitingOutOfSight()).isEqualTo(ITEMS);
    assertThat(hasSpread()).isFalse();

    // Their copies are still charged.
    grant(50);
    assertThat(copiesOf(BANNED)).isBetween(435L, 450L);

    if (isLifted) {
      cluster.write(List.of(parent("ada", 2, OK)));
    }
    grant(ITEMS);
    assertThat(copiesOf(isLifted ? OK : BANNED)).isEqualTo(ITEMS);
    assertThat(cluster.items())
        .extracting(item -> item.row().cell(CREATOR).latest())
        .containsOnly(Version.of(1).append(Version.of(isLifted ? 2 : 1)));
    assertThat(hasSpread()).isTrue();
  }

  @Test
  void anyNumberOfBansWithNoRoomHideTheirItems() {
    letManyFanOutsWait();
    spendTheReserve();
    cluster.write(
        IntStream.range(ITEMS, ITEMS + WAITING).mapToObj(n -> parent("c" + n, 3, BANNED)).toList());
    cluster.eventually(() -> {
      spendTheReserve();
      return waitingOutOfSight() == WAITING;
    });

    grant(WAITING);
    cluster.eventually(this::hasSpread);
    assertThat(copiesOf(BANNED)).isEqualTo(WAITING);
  }

  @Test
  void itemThatChangesItsLinkDrawsOnTheReserveUntilThatIsSpent() {
    cluster.settle(cluster.write(List.of(parent("bo", 1, OK))));
    leaveOnlyTheReserve();
    cluster.write(List.of(link(0, 2, "bo")));
    assertThat(copiesOf(OK)).isEqualTo(1);

    spendTheReserve();
    cluster.write(List.of(link(1, 2, "bo")));
    assertThat(copiesOf(OK)).isEqualTo(1);
    leaveOnlyTheReserve();
    assertThat(copiesOf(OK)).isEqualTo(2);
  }

  @Test
  void splitDropsTheItemsThatItMovedWhileAFanOutWaitsForTheirRoom() {
    grant(0);
    cluster.write(List.of(parent("ada", 1, OK)));
    int home = cluster.map().shardOf(Parents.id(CREATOR, ItemId.of("ada").utf8()));
    cluster.requestShards(2 * SHARDS);

    cluster.eventually(() -> {
      grant(0);
      return IntStream.range(0, SHARDS)
              .allMatch(shard ->
                  cluster.machine(shard).splits().handovers() == 0
                      || cluster.machine(shard).items() < ITEMS / 4)
          && cluster.machine(home).splits().handovers() > 0;
    });
    cluster.splitInto(2 * SHARDS);
    assertThat(copiesOf(OK)).isEqualTo(ITEMS);
  }
}
