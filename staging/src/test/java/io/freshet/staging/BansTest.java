package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes of a parent are spread, and which of them go first. */
class BansTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {creator_id: keyword}}
        creator:
          link: catalog.creator_id
          fields: {name: text, state: keyword}
          hide_when: {state: [banned]}
        transcript: {fields: {words: text}}
      """;
  private static final int CREATOR = 1;
  private static final int ITEMS_OF_ADA = 15_000;

  private final StagingCluster cluster = new StagingCluster(1, YAML);

  enum Beside {
    BUSY_PARENTS,
    MORE_PARENTS_THAN_ARE_OPENED,
    BUSY_PARENTS_THAT_ARE_BANNED,
    A_FLOOD_OF_EDITS
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void equalValuesAreNotSpread(int bytes) {
    String name = "a".repeat(bytes);
    link("ada", 300);
    cluster.settle(cluster.write(List.of(creator("ada", 1, name, "ok"))));
    List<Cell> before = cellsOfAda();

    cluster.settle(cluster.write(List.of(creator("ada", 2, name, "ok"))));
    assertThat(cellsOfAda()).isEqualTo(before);

    cluster.write(List.of(creator("ada", 3, "other", "ok")));
    cluster.write(List.of(creator("ada", 4, name, "ok")));
    cluster.settle(cluster.write(List.of(creator("ada", 5, name, "ok"))));
    assertThat(cellsOfAda()).allMatch(cell -> Fields.of(name, "ok").equals(cell.fields()));
  }

  @Test
  void anEqualValueEndsTheWaitForAnAnnouncedOne() {
    link("ada", 300);
    cluster.write(List.of(creator("ada", 1, "Ada", "ok")));
    cluster.settle(
        cluster.write(List.of(new Change.Announce(ItemId.of("ada"), CREATOR, Version.of(2)))));

    cluster.settle(cluster.write(List.of(creator("ada", 2, "Ada", "ok"))));

    assertThat(cellsOfAda()).allMatch(cell -> cell.owed() == null);
  }

  @Test
  void theRemovalOfAnEmptyParentIsSpread() {
    ItemId ada = ItemId.of("ada");
    link("ada", 300);
    cluster.settle(
        cluster.write(List.of(new Change.Put(ada, CREATOR, Version.of(1), Fields.EMPTY))));
    assertThat(cellsOfAda()).allMatch(Cell::hasRow);

    cluster.settle(cluster.write(List.of(new Change.Remove(ada, CREATOR, Version.of(2)))));

    assertThat(cellsOfAda()).noneMatch(Cell::hasRow);
  }

  @ParameterizedTest
  @EnumSource
  void aBanGoesFirst(Beside other) {
    int parents = other == Beside.MORE_PARENTS_THAN_ARE_OPENED ? 3000 : 20;
    link("ada", ITEMS_OF_ADA);
    write(45_000, n -> item("other-" + n, 1, "c" + n % parents));
    String state = other == Beside.BUSY_PARENTS_THAT_ARE_BANNED ? "banned" : "ok";
    write(parents, n -> creator("c" + n, 1, "", state));
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.indexAt(200);

    for (int step = 2; step < 16; step++) {
      int version = step;
      List<Change> busy =
          other == Beside.A_FLOOD_OF_EDITS
              ? IntStream.range(0, 30_000)
                  .mapToObj(n -> item("other-" + n, version, "c" + n % parents))
                  .toList()
              : IntStream.range(0, parents)
                  .mapToObj(n -> creator("c" + n, version, "v" + version, state))
                  .toList();
      var _ = cluster.staging().write(cluster.configuration(), Origin.live("busy"), busy);
      // Ada is busy too, so that the ban finds a fan-out of hers under way.
      Change ada = creator("ada", step, "v" + step, step < 12 ? "ok" : "banned");
      var _ = cluster.staging().write(cluster.configuration(), Origin.live("ada"), List.of(ada));
      cluster.world.runFor(Duration.ofMillis(500));
    }

    assertThat(cellsOfAda().stream().filter(BansTest::isBanned).count()).isEqualTo(ITEMS_OF_ADA);
  }

  @Test
  void aFloodThatMadeTheShardLateWaitsForALargeBanAndNoLonger() {
    // A new leader does not know that its shard was late, so the first handovers must be over.
    cluster.world.runFor(Duration.ofSeconds(3));
    link("ada", ITEMS_OF_ADA);
    cluster.releaseTime = Duration.ofMillis(1500);
    write(300, n -> item("other-" + n, 1, "c"));
    cluster.world.runFor(Duration.ofMillis(1200));
    cluster.releaseTime = Duration.ZERO;
    cluster.world.runFor(Duration.ofMillis(500));
    cluster.settle(cluster.write(List.of(creator("ada", 1, "Ada", "banned"))));

    Duration before = cluster.world.now();
    write(3000, n -> item("other-" + n, 2, "c"));

    assertThat(cluster.world.now().minus(before).toMillis()).isBetween(150L, 500L);
  }

  @Test
  void aFloodThatWasRefusedWaitsForALargeBanThoughTheShardWasNeverLate() {
    link("ada", ITEMS_OF_ADA);
    cluster.world.runFor(Duration.ofSeconds(6));
    cluster.releases = false;
    Fields text = Fields.of("x".repeat(100_000));
    List<Change.Put> flood =
        IntStream.range(0, 90)
            .mapToObj(n -> new Change.Put(ItemId.of("other-" + n), 2, Version.of(1), text))
            .toList();
    Duration floodedAt = cluster.world.now();
    assertThat(
            cluster.world.await(
                cluster.staging().write(cluster.configuration(), Origin.live("busy"), flood)))
        .anyMatch(result -> result.outcome().asksForResend());
    assertThat(cluster.world.now().minus(floodedAt)).isLessThan(Duration.ofMillis(700));
    cluster.releases = true;
    cluster.world.runFor(Duration.ofMillis(500));
    cluster.settle(cluster.write(List.of(creator("ada", 1, "Ada", "banned"))));

    Duration before = cluster.world.now();
    write(3000, n -> item("other-" + n, 2, "c"));

    assertThat(cluster.world.now().minus(before).toMillis()).isBetween(150L, 500L);
  }

  @Test
  void aSlowFanOutCountsAsLagThoughEveryCutIsPrompt() {
    link("ada", 3 * ITEMS_OF_ADA);
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.indexAt(150);

    cluster.write(List.of(creator("ada", 1, "Ada", "ok")));
    cluster.world.runFor(Duration.ofSeconds(8));

    assertThat(cluster.provenLag()).isGreaterThanOrEqualTo(Duration.ofSeconds(8));
    cluster.eventually(() -> cluster.provenLag().toSeconds() < 3);
  }

  @Test
  void lateCopiesCountFromTheirParentsChangeUntilTheyAreInTheCut() {
    link("ada", ITEMS_OF_ADA);
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.indexAt(100);
    Fence token = cluster.write(List.of(creator("ada", 1, "Ada", "ok")));
    int home = token.sequences().firstKey() - Parents.SPREAD_TOKEN;
    Duration changedAt = cluster.world.now();
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.eventually(() ->
        cluster.world.await(((StagingClient) cluster.staging()).spreadThrough(home))
            >= token.sequences().firstEntry().getValue());

    cluster.index = notice -> notice.getShard() == home ? notice.getSequence() : 0;
    cluster.world.runFor(Duration.ofSeconds(4));

    assertThat(cluster.provenLag()).isGreaterThanOrEqualTo(cluster.world.now().minus(changedAt));
    cluster.index = null;
    cluster.eventually(() -> cluster.provenLag().toSeconds() < 3);
  }

  @Test
  void lateCopiesStillCountUnderANewLeaderOfTheirParentsShard() {
    String parent =
        IntStream.range(0, 100)
            .mapToObj(n -> "ada" + n)
            .filter(id -> cluster.leaderOf(homeOf(id)) != 0)
            .findFirst()
            .orElseThrow();
    int home = homeOf(parent);
    link(parent, ITEMS_OF_ADA);
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.indexAt(100);
    Fence token = cluster.write(List.of(creator(parent, 1, "Ada", "ok")));
    Duration changedAt = cluster.world.now();
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.eventually(() ->
        cluster.world.await(((StagingClient) cluster.staging()).spreadThrough(home))
            >= token.sequences().firstEntry().getValue());

    cluster.index = notice -> notice.getShard() == home ? notice.getSequence() : 0;
    cluster.crashAndRestart(cluster.leaderOf(home));
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(cluster.provenLag()).isGreaterThanOrEqualTo(cluster.world.now().minus(changedAt));
    cluster.index = null;
    cluster.eventually(() -> cluster.provenLag().toSeconds() < 3);
  }

  @Test
  void copiesAreLateIfEveryMachineWasSuspendedOnTheirWay() {
    link("ada", 30);
    cluster.world.runFor(Duration.ofSeconds(5));
    int home = homeOf("ada");
    cluster.index = notice -> notice.getShard() == home ? notice.getSequence() : 0;
    Duration sleep = Duration.ofSeconds(16);

    cluster.write(List.of(creator("ada", 1, "Ada", "ok")));
    cluster.map().nodes().keySet().forEach(id -> cluster.world.node(id.address()).jumpClock(sleep));
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(cluster.provenLagOf(home)).isGreaterThan(sleep);
    cluster.index = null;
    cluster.eventually(() -> cluster.provenLag().toSeconds() < 3);
  }

  private int homeOf(String creator) {
    return cluster.map().shardOf(Parents.id(CREATOR, ItemId.of(creator).utf8()));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3000})
  void aPardonDoesNotShareTheRoundsOfBusyParents(int parents) {
    link("ada", ITEMS_OF_ADA);
    write(45_000, n -> item("other-" + n, 1, "c" + n % parents));
    cluster.settle(cluster.write(List.of(creator("ada", 1, "Ada", "banned"))));
    cluster.indexAt(200);

    for (int step = 2; step < 16; step++) {
      int version = step;
      List<Change> busy =
          IntStream.range(0, parents)
              .mapToObj(n -> creator("c" + n, version, "v" + version, "ok"))
              .toList();
      var _ = cluster.staging().write(cluster.configuration(), Origin.live("busy"), busy);
      if (step == 8) {
        cluster.write(List.of(creator("ada", 2, "Ada", "ok")));
      }
      cluster.world.runFor(Duration.ofMillis(500));
    }

    assertThat(cellsOfAda().stream().filter(BansTest::isBanned).count()).isZero();
    cluster.eventually(
        () -> cluster.machine(homeOf("ada")).links().unspreadPardons(0, 1).isEmpty());
  }

  @Test
  void aBanThatHasSpreadLeavesNoKey() {
    link("ada", 300);

    cluster.settle(cluster.write(List.of(creator("ada", 1, "Ada", "banned"))));
    cluster.world.runFor(Duration.ofSeconds(1));

    for (int shard = 0; shard < cluster.map().shards().size(); shard++) {
      assertThat(cluster.machine(shard).links().unspreadBans(0, 1)).isEmpty();
    }
  }

  private static boolean isBanned(Cell cell) {
    return "banned".equals(cell.valueOrEmpty(_ -> Fields.EMPTY).get(1));
  }

  private void link(String creator, int items) {
    write(items, n -> item(creator + "-" + n, 1, creator));
    cluster.world.runFor(Duration.ofSeconds(1));
  }

  private void write(int count, IntFunction<Change> change) {
    Lists.partition(IntStream.range(0, count).mapToObj(change).toList(), 5000)
        .forEach(cluster::write);
  }

  private List<Cell> cellsOfAda() {
    List<Cell> cells =
        cluster.items().stream()
            .filter(item -> item.id().toString().startsWith("ada-"))
            .map(item -> item.row().cell(CREATOR))
            .toList();
    assertThat(cells).isNotEmpty();
    return cells;
  }

  private static Change item(String id, long version, String creator) {
    return new Change.Put(ItemId.of(id), 0, Version.of(version), Fields.of(creator));
  }

  private static Change creator(String id, long version, String name, String state) {
    return new Change.Put(ItemId.of(id), CREATOR, Version.of(version), Fields.of(name, state));
  }
}
