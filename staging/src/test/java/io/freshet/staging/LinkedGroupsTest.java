package io.freshet.staging;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

  private static List<Change> linkAll(int items, String creator) {
    return IntStream.range(0, items).mapToObj(item -> link(item, 1, creator)).toList();
  }

  private static List<Staging.Item> items(StagingCluster cluster) {
    List<Staging.Item> items = new ArrayList<>();
    for (int shard = 0; shard < 3; shard++) {
      ItemId from = null;
      do {
        Staging.Page page = cluster.world.await(cluster.staging().scan(shard, 0, from, 100_000));
        items.addAll(page.items());
        from = page.next();
      } while (from != null);
    }
    return items;
  }

  private static List<Cell> creatorCells(StagingCluster cluster) {
    return items(cluster).stream().map(item -> item.row().cell(CREATOR)).toList();
  }

  private static void settle(StagingCluster cluster, Fence token) {
    cluster.world.await(cluster.staging().settle(token, Duration.ofSeconds(20)));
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
    settle(cluster, cluster.write(List.of(rename("ada", 5))));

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

  @Test
  void anAnnouncedParentMakesItsItemsPendingUntilItsValueComes() {
    StagingCluster cluster = new StagingCluster(2, LINKED);
    cluster.write(List.of(rename("ada", 1)));
    cluster.write(linkAll(50, "ada"));
    cluster.world.runFor(Duration.ofSeconds(1));

    settle(
        cluster,
        cluster.write(List.of(new Change.Announce(ItemId.of("ada"), CREATOR, Version.of(3)))));
    assertThat(creatorCells(cluster))
        .hasSize(50)
        .allMatch(cell -> Version.of(1, 3).equals(cell.owed()));

    cluster.crashAndRestart(1);
    cluster.crashAndRestart(2);
    cluster.world.runFor(Duration.ofSeconds(10));
    for (int shard = 0; shard < 3; shard++) {
      assertThat(cluster.world.await(cluster.staging().debts(shard, CREATOR, false, null, 10)))
          .containsExactly(new Staging.Debt(ItemId.of("ada"), Version.of(3), null));
      assertThat(cluster.world.await(cluster.staging().status(shard)).owedFor().get(CREATOR))
          .isPositive();
    }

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

    assertThat(items(cluster))
        .hasSizeGreaterThan(6000)
        .allSatisfy(item -> {
          String creator = (String) requireNonNull(item.row().cell(CATALOG).fields()).get(0);
          assertThat(item.row().cell(CREATOR).owed()).isNull();
          assertThat(item.row().cell(CREATOR).fields())
              .isEqualTo(nameOf(creator, newest.get(creator)));
        });
  }
}
