package io.freshet.staging;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Transition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Linked and derived groups that are removed, and perhaps come back. */
class RemovedGroupsTest {
  private static final String WITHOUT =
      """
      owner: catalog
      groups:
        catalog: {fields: {creator_id: keyword}}
      """;
  private static final String WITH =
      WITHOUT
          + """
            creator:
              link: catalog.creator_id
              fields: {state: keyword}
              hide_when: {state: [banned]}
            tokens:
              derive: {from: [catalog.creator_id], url: "http://127.0.0.1:9/tokens"}
              fields: {tokens: keyword}
          """;
  private static final String STUDIO =
      "  studio: {link: catalog.creator_id, fields: {name: text}}\n";
  private static final int CATALOG = 0;
  private static final int CREATOR = 1;
  private static final int ITEMS = 300;

  private StagingCluster cluster = new StagingCluster(1, WITH);
  private long version;

  /** By name, what was last stated and announced of each creator. */
  private final Map<String, Fields> states = new HashMap<>();

  private final Map<String, Long> announced = new HashMap<>();

  private static ItemId item(int number) {
    return ItemId.of("item-" + number);
  }

  private Change link(int item, String creator) {
    Fields value = creator.isEmpty() ? Fields.EMPTY : Fields.of(creator);
    return new Change.Create(item(item), CATALOG, Version.of(++version), value);
  }

  private Change delete(int item) {
    return new Change.Delete(item(item), CATALOG, Version.of(++version));
  }

  private Change state(String creator, String state) {
    states.put(creator, Fields.of(state));
    announced.remove(creator);
    return new Change.Put(ItemId.of(creator), CREATOR, Version.of(++version), Fields.of(state));
  }

  private Change announce(String creator) {
    announced.put(creator, ++version);
    return new Change.Announce(ItemId.of(creator), CREATOR, Version.of(version));
  }

  private static List<Change> forItems(int count, IntFunction<Change> change) {
    return IntStream.range(0, count).mapToObj(change).toList();
  }

  private void load(List<Change> rows) {
    cluster.eventually(() ->
        cluster
            .world
            .await(cluster.staging().write(cluster.configuration(), Origin.bulk("job"), rows))
            .stream()
            .noneMatch(result -> result.outcome().asksForResend()));
  }

  /** Each item shows its own creator, and each shard counts the debts that its rows have. */
  private void assertItemsMirrorTheirCreators() {
    long[] owed = new long[cluster.map().shards().size()];
    for (Staging.Item item : cluster.items()) {
      Row row = item.row();
      if (!row.isDeleted()) {
        Object creator = requireNonNull(row.cell(CATALOG).fields()).get(0);
        Cell cell = row.cell(CREATOR);
        assertThat(cell.fields() == null ? Fields.EMPTY : cell.fields())
            .as("the creator of %s, %s", item.id(), row)
            .isEqualTo(states.getOrDefault(creator, Fields.EMPTY));
        assertThat(cell.owed() == null ? null : cell.owed().lastPart())
            .as("the debt of %s, %s", item.id(), row)
            .isEqualTo(announced.get(creator));
        owed[cluster.map().shardOf(item.id())] += cell.owed() == null ? 0 : 1;
      }
    }

    List<String> listed = new ArrayList<>();
    for (int shard = 0; shard < owed.length; shard++) {
      assertThat(cluster.world.await(cluster.staging().status(shard)).owed())
          .containsEntry(CREATOR, owed[shard]);
      cluster
          .world
          .await(cluster.staging().debts(shard, CREATOR, false, null, 100))
          .forEach(debt -> listed.add(debt.id().toString()));
    }
    assertThat(listed).containsExactlyInAnyOrderElementsOf(announced.keySet());
  }

  @Test
  void anItemMayLoseItsLinkWhileItOwesARemovedGroup() {
    cluster.write(List.of(announce("ada")));
    cluster.write(forItems(ITEMS, item -> link(item, "ada")));
    cluster.rebuild(WITHOUT);
    cluster.write(forItems(ITEMS / 2, item -> link(item, "")));

    cluster.rebuild(WITH);

    assertItemsMirrorTheirCreators();
  }

  @Test
  void anImportedItemMayBeDeletedWhileItOwesARemovedGroup() {
    cluster.write(List.of(announce("ada")));
    load(forItems(ITEMS, item -> link(item, "ada")));
    cluster.rebuild(WITHOUT);
    cluster.write(forItems(ITEMS / 2, this::delete));

    cluster.rebuild(WITH);

    assertItemsMirrorTheirCreators();
  }

  @Test
  void aSplitEndsThoughImportedItemsOweARemovedGroup() {
    load(forItems(ITEMS, item -> link(item, "ada")));
    cluster.rebuild(WITHOUT);
    // No rollback can bring the group back after this one.
    cluster.apply(WITHOUT + "  other: {fields: {n: long}}\n");

    cluster.splitInto(6);

    assertThat(cluster.items()).hasSize(ITEMS);
  }

  @Test
  void aDeriverThatHasNotHeardOfItsGroupsRemovalIsGivenNoDebts() {
    int tokens = requireNonNull(cluster.configuration().group("tokens")).id();
    cluster.write(forItems(ITEMS, item -> link(item, "ada")));
    assertThat(cluster.world.await(cluster.staging().debts(0, tokens, false, null, 10)))
        .isNotEmpty();

    cluster.rebuild(WITHOUT);

    assertThat(cluster.world.await(cluster.staging().debts(0, tokens, false, null, 10))).isEmpty();
  }

  @Test
  void aBanReachesTheItemsThatWereSplitOffWhileTheirGroupWasRemoved() {
    cluster.write(List.of(state("ada", "ok")));
    cluster.settle(cluster.write(forItems(ITEMS, item -> link(item, "ada"))));
    cluster.rebuild(WITHOUT);
    cluster.splitInto(6);
    cluster.rebuild(WITH);

    cluster.settle(cluster.write(List.of(state("ada", "banned"))));

    assertItemsMirrorTheirCreators();
  }

  @Test
  void aGroupComesBackOnlyOnceItsItemsHaveTheirPresentParents() {
    cluster.write(List.of(state("ada", "ok"), state("bo", "banned")));
    cluster.settle(cluster.write(forItems(9000, item -> link(item, "ada"))));
    cluster.rebuild(WITHOUT);
    cluster.write(forItems(9000, item -> link(item, "bo")));

    cluster.rebuild(WITH);

    assertItemsMirrorTheirCreators();
  }

  @Test
  void aBanThatWasSpreadingWhenItsGroupWasRemovedIsThereWhenItComesBack() {
    cluster = new StagingCluster(1, WITH + STUDIO);
    removeDuringABan(WITHOUT + STUDIO);

    cluster.rebuild(WITH + STUDIO);

    assertItemsMirrorTheirCreators();
  }

  @Test
  void aSplitEndsThoughTheOnlyLinkedGroupWasRemovedDuringABan() {
    removeDuringABan(WITHOUT);

    cluster.splitInto(6);

    assertThat(cluster.items()).hasSize(51_000);
  }

  /** The fan-out has more items than a ban may have unreleased, and no cut comes. */
  private void removeDuringABan(String yaml) {
    cluster.settle(cluster.write(forItems(51_000, item -> link(item, "ada"))));
    cluster.releases = false;
    cluster.write(List.of(state("ada", "banned")));
    cluster.beginRebuild(yaml);
    cluster.install(Transition.switchOver(cluster.configuration()));
    cluster.install(Transition.retire(cluster.configuration()));
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.items())
        .anyMatch(item -> Fields.EMPTY.equals(item.row().cell(CREATOR).fields()));
    cluster.releases = true;
    cluster.world.runFor(Duration.ofSeconds(10));
  }

  @Test
  void aCancelledBuildLeavesNoCellsToALaterGroup() {
    cluster = new StagingCluster(1, WITHOUT);
    cluster.write(forItems(ITEMS, item -> link(item, "ada")));
    cluster.beginRebuild(WITH);
    cluster.eventually(() ->
        cluster.items().stream().allMatch(item -> item.row().cell(CREATOR).version() != null));
    cluster.install(Transition.abandon(cluster.configuration(), "cancelled"));

    cluster.apply(WITHOUT + "  other: {fields: {n: long}}\n");

    int other = requireNonNull(cluster.configuration().group("other")).id();
    assertThat(cluster.items()).allMatch(item -> item.row().cell(other).version() == null);
  }

  @Test
  void aLinkedGroupThatCanHideTakesNoBanUntilEveryLinkIsIndexed() {
    cluster = new StagingCluster(1, WITHOUT);
    cluster.write(forItems(ITEMS, item -> link(item, "ada")));

    cluster.beginRebuild(WITH);
    assertThat(cluster.configuration().group("creator")).isNull();
    cluster.finishRebuild();

    assertThat(cluster.items()).allMatch(item -> item.row().cell(CREATOR).version() != null);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void itemsMirrorTheirCreatorsThroughAnyMixOfRemovalsSplitsAndCrashes(long seed) {
    cluster = new StagingCluster(seed, WITH);
    Random random = new Random(seed);
    load(forItems(ITEMS, item -> link(item, "c" + item % 4)));

    for (int round = 0; round < 3; round++) {
      churn(random, true);
      cluster.beginRebuild(WITHOUT);
      churn(random, true);
      cluster.finishRebuild();
      churn(random, false);
      if (random.nextBoolean()) {
        cluster.splitInto(cluster.map().shards().size() + 1);
        churn(random, false);
      }

      cluster.beginRebuild(WITH);
      churn(random, false);
      cluster.finishRebuild();
      if (random.nextBoolean()) {
        cluster.requestShards(cluster.map().shards().size() + 1);
      }
      Fence token = churn(random, true);
      cluster.settle(token);
      cluster.world.runFor(Duration.ofSeconds(20));
      assertItemsMirrorTheirCreators();
    }
  }

  private Fence churn(Random random, boolean writesParents) {
    Fence token = Fence.NONE;
    for (int request = 0; request < 5; request++) {
      List<Change> changes = new ArrayList<>();
      for (int line = 0; line < 30; line++) {
        int item = random.nextInt(ITEMS);
        String creator = "c" + random.nextInt(5);
        changes.add(
            switch (random.nextInt(writesParents ? 10 : 8)) {
              case 0 -> delete(item);
              case 1 -> link(item, "");
              case 8 -> state(creator, "state " + version + " ".repeat(random.nextInt(60)));
              case 9 -> announce(creator);
              default -> link(item, creator);
            });
      }
      token = token.merge(cluster.write(changes));
      if (random.nextInt(12) == 0) {
        cluster.crashAndRestart(1 + random.nextInt(2));
      }
    }
    return token;
  }
}
