package io.freshet.staging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.LifeVersion;
import io.freshet.model.Version;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkedGroupsTest {
  private static final String CATALOG_ONLY =
      """
      owner: catalog
      groups:
        catalog: {fields: {creator_id: keyword}}
      """;
  private static final String LINKED =
      CATALOG_ONLY + "  creator: {link: catalog.creator_id, fields: {name: text}}\n";
  private static final int CATALOG = 0;
  private static final int CREATOR = 1;
  private static final Duration RELEASE_TIME = Duration.ofMillis(100);

  private static Change link(int item, long version, String creator) {
    return new Change.Put(
        ItemId.of("item-" + item), CATALOG, Version.of(version), Fields.of(creator));
  }

  private static Change rename(String creator, long version) {
    return new Change.Put(
        ItemId.of(creator), CREATOR, Version.of(version), nameOf(creator, version));
  }

  private static Fields nameOf(String creator, long version) {
    return Fields.of(creator + " v" + version + " ".repeat((int) version % 2 * 50));
  }

  private static Change announce(String creator, long version) {
    return new Change.Announce(ItemId.of(creator), CREATOR, Version.of(version));
  }

  private static int homeOf(StagingCluster cluster, String creator) {
    return cluster.map().shardOf(Parents.id(CREATOR, creator.getBytes(UTF_8)));
  }

  private static List<Change> linkAll(int items, String creator) {
    return IntStream.range(0, items).mapToObj(item -> link(item, 1, creator)).toList();
  }

  private static List<Cell> creatorCells(StagingCluster cluster) {
    return cluster.items().stream().map(item -> item.row().cell(CREATOR)).toList();
  }

  @Test
  void aSettledTokenMeansThatEveryItemHasTheParentsValue() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.write(linkAll(9000, "ada"));
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(creatorCells(cluster))
        .hasSize(9000)
        .allMatch(cell -> cell.owed() == null && Fields.EMPTY.equals(cell.fields()));

    cluster.write(List.of(rename("ada", 4)));
    cluster.settle(cluster.write(List.of(rename("ada", 5))));

    assertThat(creatorCells(cluster))
        .hasSize(9000)
        .allMatch(cell ->
            nameOf("ada", 5).equals(cell.fields()) && Version.of(1, 5).equals(cell.version()));
  }

  @Test
  void aSettledTokenCoversTheParentOfAnItemThatWasJustLinked() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.write(List.of(rename("ada", 1)));
    cluster.world.runFor(Duration.ofSeconds(5));

    Fence token = cluster.write(List.of(link(0, 1, "ada")));
    Fence settled = cluster.world.await(cluster.staging().settle(token, Duration.ofSeconds(10)));

    Cell cell = creatorCells(cluster).getFirst();
    assertThat(cell.fields()).isEqualTo(nameOf("ada", 1));
    assertThat(settled.sequences().values())
        .singleElement()
        .matches(sequence -> sequence >= cell.changedAt());
  }

  @Test
  void aBacklogOfRenamesCostsALapForEachParentAndNotForEachChange() {
    int parents = 1000;
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.write(
        IntStream.range(0, 8 * parents).mapToObj(i -> link(i, 1, "c" + i % parents)).toList());
    cluster.world.runFor(Duration.ofSeconds(5));
    Fence token = Fence.NONE;

    for (int version = 1; version <= 10; version++) {
      long each = version;
      token =
          cluster.write(IntStream.range(0, parents).mapToObj(i -> rename("c" + i, each)).toList());
    }
    Duration acknowledgedAt = cluster.world.now();
    cluster.settle(token);

    assertThat(cluster.world.now().minus(acknowledgedAt)).isLessThan(Duration.ofMillis(600));
    assertThat(creatorCells(cluster))
        .hasSize(8 * parents)
        .allMatch(cell -> Version.of(1, 10).equals(cell.version()));
  }

  @Test
  void bulkRowsDoNotOutrunTheReadingOfTheirParents() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.world.runFor(Duration.ofSeconds(5));
    long mostOwed = 0;
    for (List<Change> rows : Lists.partition(linkAll(60_000, "ada"), 6000)) {
      cluster.world.await(
          cluster.staging().write(cluster.configuration(), Origin.bulk("job"), rows));
      mostOwed =
          Math.max(mostOwed, cluster.world.await(cluster.staging().status(0)).owed().get(CREATOR));
    }
    assertThat(mostOwed).isBetween(1L, 7000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 20_000})
  void aTokenSettlesDuringAnImportOfItemsWithLargeParents(int bytes) {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.releaseTime = RELEASE_TIME;
    Fields name = Fields.of("x".repeat(bytes));
    cluster.settle(
        cluster.write(List.of(new Change.Put(ItemId.of("ada"), CREATOR, Version.of(1), name))));
    importForEver(cluster, 1);
    cluster.world.runFor(Duration.ofSeconds(1));

    Fence token = cluster.write(List.of(link(0, 1, "bo")));

    assertThat(cluster.world.await(cluster.staging().settle(token, Duration.ofSeconds(3))))
        .matches(settled -> settled.covers(token));
  }

  private static void importForEver(StagingCluster cluster, int from) {
    List<Change> rows =
        IntStream.range(from, from + 600).mapToObj(item -> link(item, 1, "ada")).toList();
    var _ =
        cluster
            .staging()
            .write(cluster.configuration(), Origin.bulk("job"), rows)
            .thenRun(() -> importForEver(cluster, from + rows.size()));
  }

  @Test
  void anAnnouncedParentMakesItsItemsPendingUntilItsValueComes() {
    StagingCluster cluster = new StagingCluster(2, LINKED);
    cluster.write(List.of(rename("ada", 1)));
    cluster.write(linkAll(50, "ada"));
    cluster.world.runFor(Duration.ofSeconds(1));

    cluster.settle(
        cluster.write(List.of(new Change.Announce(ItemId.of("ada"), CREATOR, Version.of(3)))));
    assertThat(creatorCells(cluster))
        .hasSize(50)
        .allMatch(cell -> Version.of(1, 3).equals(cell.owed()));

    cluster.crashAndRestart(1);
    cluster.crashAndRestart(2);
    cluster.world.runFor(Duration.ofSeconds(10));
    int home = homeOf(cluster, "ada");
    assertThat(cluster.world.await(cluster.staging().debts(home, CREATOR, false, null, 10)))
        .containsExactly(
            new Staging.Debt(ItemId.of("ada"), new LifeVersion(null, Version.of(3)), null));
    assertThat(cluster.world.await(cluster.staging().status(home)).owedFor().get(CREATOR))
        .isPositive();
    // The parent is asked for once, at its home, while its items stay pending on every shard.
    for (int shard = 0; shard < 3; shard++) {
      if (shard != home) {
        assertThat(cluster.world.await(cluster.staging().debts(shard, CREATOR, false, null, 10)))
            .isEmpty();
      }
      assertThat(cluster.world.await(cluster.staging().debts(shard, CREATOR, true, null, 10)))
          .isEmpty();
      assertThat(cluster.world.await(cluster.staging().status(shard)).owedFor().get(CREATOR))
          .isPositive();
    }
    assertThat(creatorCells(cluster))
        .hasSize(50)
        .allMatch(cell -> Version.of(1, 3).equals(cell.owed()));

    cluster.write(List.of(rename("ada", 3)));
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(creatorCells(cluster))
        .allMatch(cell -> cell.owed() == null && nameOf("ada", 3).equals(cell.fields()));
  }

  @Test
  void aLinkedGroupAddedLaterReachesTheItemsAlreadyThere() {
    StagingCluster cluster = new StagingCluster(3, CATALOG_ONLY);
    cluster.write(linkAll(7000, "ada"));
    cluster.apply(LINKED);
    cluster.write(List.of(rename("ada", 2)));
    cluster.world.runFor(Duration.ofSeconds(5));

    assertThat(creatorCells(cluster))
        .hasSize(7000)
        .allMatch(cell -> cell.owed() == null && nameOf("ada", 2).equals(cell.fields()));
  }

  @Test
  void aLargeParentReachesItsItemsAFewAtATime() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    Fields large = Fields.of("x".repeat(20_000));
    cluster.write(List.of(new Change.Put(ItemId.of("ada"), CREATOR, Version.of(1), large)));

    cluster.settle(cluster.write(linkAll(2400, "ada")));
    assertThat(creatorCells(cluster)).hasSize(2400).allMatch(cell -> large.equals(cell.fields()));

    Shard shard = cluster.machine(0);
    List<Long> sequences = new ArrayList<>(List.of(shard.sequence()));
    cluster.world.afterEachStep(() -> sequences.add(shard.sequence()));
    Fields larger = Fields.of("y".repeat(40_000));
    cluster.settle(
        cluster.write(List.of(new Change.Put(ItemId.of("ada"), CREATOR, Version.of(2), larger))));

    assertThat(
            IntStream.range(1, sequences.size())
                .mapToLong(at -> sequences.get(at) - sequences.get(at - 1))
                .max()
                .orElseThrow())
        .as("the most items that one step rewrote")
        .isLessThan((10 << 20) / 40_000);
    assertThat(creatorCells(cluster)).allMatch(cell -> larger.equals(cell.fields()));
  }

  @Test
  void manyLargeParentsThatChangeAtOnceAllSpread() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    Fields large = Fields.of("x".repeat(100_000));
    List<String> creators =
        IntStream.range(0, 1000)
            .mapToObj(n -> "c" + n)
            .filter(name -> homeOf(cluster, name) == 0)
            .limit(120)
            .toList();
    cluster.settle(
        cluster.write(IntStream.range(0, 120).mapToObj(n -> link(n, 1, creators.get(n))).toList()));
    // The changes pile up while another shard has no leader.
    cluster.world.runFor(Duration.ofSeconds(10));
    cluster.node(cluster.leaderOf(1)).pause();
    Fence token =
        cluster.write(
            creators.stream()
                .map(name -> new Change.Put(ItemId.of(name), CREATOR, Version.of(1), large))
                .toList());

    cluster.settle(token);
    assertThat(creatorCells(cluster)).hasSize(120).allMatch(cell -> large.equals(cell.fields()));
  }

  @Test
  void aChangeReachesEveryItemThoughItsParentGoesOnChanging() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.settle(cluster.write(linkAll(15_000, "ada")));
    cluster.releaseTime = RELEASE_TIME;

    CompletableFuture<Fence> spread =
        cluster.staging().settle(cluster.write(List.of(rename("ada", 1))), Duration.ofSeconds(5));
    for (long version = 2; !spread.isDone(); version++) {
      cluster.write(List.of(rename("ada", version)));
      cluster.world.runFor(Duration.ofMillis(100));
    }

    assertThat(spread).isCompleted();
    assertThat(creatorCells(cluster)).noneMatch(cell -> Fields.EMPTY.equals(cell.fields()));
  }

  @Test
  void aLiveChangeDoesNotWaitForTheFanOutsOfAnImport() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    List<String> creators =
        IntStream.range(0, 2000)
            .mapToObj(n -> "c" + n)
            .filter(name -> homeOf(cluster, name) == 0)
            .limit(257)
            .toList();
    String live = creators.getLast();
    Change item =
        IntStream.range(0, 100)
            .mapToObj(n -> link(n, 1, live))
            .filter(change -> cluster.map().shardOf(change.id()) == 0)
            .findFirst()
            .orElseThrow();
    cluster.settle(cluster.write(List.of(item)));
    cluster.world.runFor(Duration.ofSeconds(10));
    // No fan-out ends while another shard has no leader.
    cluster.node(cluster.leaderOf(1)).pause();
    List<Change> rows = creators.subList(0, 256).stream().map(name -> rename(name, 1)).toList();
    cluster.world.await(cluster.staging().write(cluster.configuration(), Origin.bulk("job"), rows));

    cluster.write(List.of(rename(live, 1)));
    cluster.world.runFor(Duration.ofMillis(100));

    assertThat(cluster.machine(0).wholeRow(item.id()).cell(CREATOR).fields())
        .isEqualTo(nameOf(live, 1));
  }

  @Test
  void aParentsTokenWaitsForTheBackfillOfANewGroup() {
    StagingCluster cluster = new StagingCluster(1, CATALOG_ONLY);
    cluster.write(linkAll(30_000, "ada"));
    cluster.releaseTime = RELEASE_TIME;
    cluster.apply(LINKED);

    Fence settled = cluster.settle(cluster.write(List.of(rename("ada", 1))));

    assertThat(cluster.items())
        .hasSize(30_000)
        .allMatch(item -> nameOf("ada", 1).equals(item.row().cell(CREATOR).fields()))
        .allMatch(item -> isCovered(cluster, settled, item));
  }

  @Test
  void soDoesARuleThatIsGivenToIt() {
    StagingCluster cluster = new StagingCluster(1, CATALOG_ONLY);
    cluster.write(linkAll(5000, "ada"));
    cluster.releaseTime = RELEASE_TIME;
    cluster.apply(LINKED);
    cluster.write(List.of(rename("ada", 1)));

    cluster.world.await(cluster.staging().awaitBackfills(Duration.ofMinutes(5)));

    assertThat(cluster.items())
        .hasSize(5000)
        .allMatch(item -> nameOf("ada", 1).equals(item.row().cell(CREATOR).fields()));
  }

  private static boolean isCovered(StagingCluster cluster, Fence fence, Staging.Item item) {
    return item.row().sequence() <= fence.sequence(cluster.map().shardOf(item.id()));
  }

  @Test
  void aLinksTokenFailsWhileTheParentCannotBeRead() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.world.runFor(Duration.ofSeconds(10));
    int home = homeOf(cluster, "ada");
    int frozen = cluster.leaderOf(home);
    int item =
        IntStream.range(0, 100)
            .filter(n -> cluster.leaderOf(cluster.map().shardOf(ItemId.of("item-" + n))) != frozen)
            .findFirst()
            .orElseThrow();
    assertThat(frozen).as("the node of the parent's leader").isNotZero();
    cluster.node(frozen).pause();

    Fence token = cluster.write(List.of(link(item, 1, "ada")));
    CompletableFuture<Fence> hasty = cluster.staging().settle(token, Duration.ofMillis(100));
    cluster.world.runUntil(hasty::isDone);

    assertThat(hasty).isCompletedExceptionally();
    assertThat(cluster.settle(token)).isNotEqualTo(token);
  }

  @Test
  void aDeletedItemsLateLinkStaysOnlyIfItsParentHides() {
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {title: text}}
          creator: {link: upload.by, fields: {state: keyword}, hide_when: {state: [banned]}}
          upload: {fields: {by: keyword}}
        """;
    StagingCluster cluster = new StagingCluster(1, yaml);
    int upload = cluster.configuration().group("upload").id();
    cluster.write(List.of(state("banned", 1, "banned")));
    for (String name : List.of("banned", "harmless")) {
      ItemId id = ItemId.of(name);
      cluster.write(
          List.of(
              new Change.Delete(id, CATALOG, Version.of(1)),
              new Change.Put(id, upload, Version.of(1), Fields.of(name)),
              new Change.Create(id, CATALOG, Version.of(2), Fields.of("again"))));
    }
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.settle(cluster.write(List.of(state("harmless", 1, "banned"))));

    assertThat(cluster.items())
        .hasSize(2)
        .allSatisfy(item ->
            assertThat(item.row().cell(CREATOR).fields())
                .isEqualTo(item.id().equals(ItemId.of("banned")) ? Fields.of("banned") : null));

    // A restore may load an item before its parent.
    ItemId id = ItemId.of("banned");
    List<Change.RestoreCell> saved =
        cluster.world.await(cluster.staging().read(id)).cells().stream()
            .filter(cell -> cell.group() != CREATOR)
            .map(cell -> new Change.RestoreCell(id, cell, null))
            .toList();
    StagingCluster restored = new StagingCluster(2, yaml);
    restored.world.runFor(Duration.ofSeconds(10));
    restored.world.await(
        restored.staging().write(restored.configuration(), Origin.bulk("restore"), saved));
    restored.world.runFor(Duration.ofSeconds(5));
    restored.settle(restored.write(List.of(state("banned", 1, "banned"))));
    assertThat(creatorCells(restored)).map(Cell::fields).containsExactly(Fields.of("banned"));
  }

  private static Change state(String creator, long version, String state) {
    return new Change.Put(ItemId.of(creator), CREATOR, Version.of(version), Fields.of(state));
  }

  @Test
  void theItemsOfAnOwedParentHoldUpNoOthers() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    cluster.write(List.of(announce("ada", 1), rename("bo", 1)));
    cluster.write(linkAll(45_000, "ada"));
    cluster.world.runFor(Duration.ofSeconds(10));

    cluster.write(IntStream.range(-30, 0).mapToObj(item -> link(item, 1, "bo")).toList());
    cluster.world.runFor(Duration.ofMillis(300));

    assertThat(creatorCells(cluster)).filteredOn(cell -> cell.owed() == null).hasSize(30);
  }

  @Test
  void everyOwedParentIsListedHoweverManyThereAre() {
    StagingCluster cluster = new StagingCluster(1, LINKED);
    List<String> creators =
        IntStream.range(0, 40_000)
            .mapToObj(n -> "c" + n)
            .filter(name -> homeOf(cluster, name) == 0)
            .limit(10_100)
            .toList();
    cluster.settle(cluster.write(creators.stream().map(name -> announce(name, 1)).toList()));
    cluster.write(List.of(rename(creators.getFirst(), 1)));

    assertThat(cluster.world.await(cluster.staging().debts(0, CREATOR, false, null, 20_000)))
        .map(debt -> debt.id().toString())
        .hasSize(10_099)
        .doesNotContain(creators.getFirst());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void itemsEndWithTheirParentsLastValueThroughMovesRenamesAndCrashes(long seed) {
    StagingCluster cluster = new StagingCluster(seed, LINKED);
    Random random = new Random(seed);
    Map<String, Long> newest = new HashMap<>();
    cluster.write(linkAll(6000, "c0"));
    for (int version = 2; version < 120; version++) {
      String creator = "c" + random.nextInt(3);
      List<Change> changes = new ArrayList<>(List.of(rename(creator, version)));
      newest.put(creator, (long) version);
      for (int item : random.ints(0, 7000).distinct().limit(30).toArray()) {
        changes.add(link(item, version, "c" + random.nextInt(3)));
      }
      Collections.shuffle(changes, random);
      cluster.write(changes);
      if (version % 40 == 39) {
        cluster.crashAndRestart(1 + random.nextInt(2));
      }
    }
    cluster.world.runFor(Duration.ofSeconds(10));

    assertThat(cluster.items())
        .hasSizeGreaterThan(6000)
        .allSatisfy(item -> {
          String creator = (String) requireNonNull(item.row().cell(CATALOG).fields()).get(0);
          assertThat(item.row().cell(CREATOR).owed()).isNull();
          assertThat(item.row().cell(CREATOR).fields())
              .isEqualTo(nameOf(creator, newest.get(creator)));
        });
  }
}
