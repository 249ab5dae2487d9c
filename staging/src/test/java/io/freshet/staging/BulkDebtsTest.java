package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that a bulk job's announcements cause stays bulk. */
class BulkDebtsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, by: keyword}, lookup: {url: 'http://127.0.0.1:9/{id}'}}
        tokens: {fields: {tokens: keyword}, derive: {from: [catalog.title], builtin: tokens}}
        creator: {link: catalog.by, fields: {name: text}, lookup: {url: 'http://127.0.0.1:9/{id}'}}
      """;
  private static final int CATALOG = 0;
  private static final int TOKENS = 1;
  private static final int CREATOR = 2;
  private static final Version ONE = Version.of(1);
  private static final List<ItemId> IDS =
      IntStream.range(0, 200).mapToObj(n -> ItemId.of("id" + n)).toList();

  private final StagingCluster cluster = new StagingCluster(1, YAML);

  @ParameterizedTest
  @ValueSource(ints = {CATALOG, CREATOR})
  void splitLeavesEachDebtInItsLane(int group) {
    announce(Origin.bulk("job"), group, IDS.subList(0, 150));
    announce(Origin.live("stream"), group, IDS.subList(150, 200));

    cluster.splitInto(6);

    assertThat(owing(group, true)).containsExactlyInAnyOrderElementsOf(IDS.subList(0, 150));
    assertThat(owing(group, false)).containsExactlyInAnyOrderElementsOf(IDS.subList(150, 200));
  }

  @ParameterizedTest
  @ValueSource(ints = {CATALOG, CREATOR})
  void streamThatAnnouncesAJobsVersionMakesItsDebtLive(int group) {
    announce(Origin.bulk("job"), group, IDS);
    announce(Origin.live("stream"), group, IDS.subList(0, 10));
    announce(Origin.bulk("job"), group, IDS);

    assertThat(owing(group, false)).containsExactlyInAnyOrderElementsOf(IDS.subList(0, 10));
    cluster.write(IDS.stream().map(id -> new Change.Put(id, group, ONE, Fields.of("a"))).toList());
    assertThat(owing(group, false)).isEmpty();
    assertThat(owing(group, true)).isEmpty();
  }

  @Test
  void answerToAJobsDebtMakesBulkDebtsAndRanksAsTheStreams() {
    ItemId id = IDS.getFirst();
    announce(Origin.bulk("job"), CATALOG, List.of(id));
    cluster.write(Origin.bulk("job"), List.of(new Change.Put(id, CATALOG, ONE, Fields.of("row"))));

    cluster.write(
        Origin.fetchedInBulk("catalog"),
        List.of(new Change.Fetched(id, CATALOG, ONE, Fields.of("fetched"), ONE)));

    Cell cell = cluster.world.await(cluster.staging().read(id)).cell(CATALOG);
    assertThat(cell.fields()).isEqualTo(Fields.of("fetched"));
    assertThat(cell.bulk()).isFalse();
    assertThat(owing(TOKENS, true)).containsExactly(id);
    assertThat(owing(TOKENS, false)).isEmpty();
  }

  @Test
  void deleteThatWaitsForItsInsertIsNotOverdueUnlikeOtherHolds() {
    StagingCluster plain =
        new StagingCluster(1, "{owner: catalog, groups: {catalog: {fields: {title: text}}}}");
    ItemId id = IDS.getFirst();
    int shard = plain.map().shardOf(id);
    plain.write(List.of(new Change.Put(id, CATALOG, ONE, Fields.of("a"))));

    plain.write(List.of(new Change.Withhold(id, CATALOG, ONE, Cell.HIDING_IN_DOUBT)));
    Staging.ShardStatus waiting = plain.world.await(plain.staging().status(shard));
    plain.write(List.of(new Change.Withhold(id, CATALOG, ONE, 5000)));
    Staging.ShardStatus refused = plain.world.await(plain.staging().status(shard));

    assertThat(List.of(waiting, refused)).allMatch(status -> status.owed().get(CATALOG) == 1);
    assertThat(waiting.owedFor().get(CATALOG)).isZero();
    assertThat(refused.owedFor().get(CATALOG)).isPositive();
  }

  private void announce(Origin origin, int group, List<ItemId> ids) {
    cluster.write(origin, ids.stream().map(id -> new Change.Announce(id, group, ONE)).toList());
  }

  private List<ItemId> owing(int group, boolean bulk) {
    return IntStream.range(0, cluster.map().shards().size())
        .mapToObj(
            shard -> cluster.world.await(cluster.staging().debts(shard, group, bulk, null, 1000)))
        .flatMap(List::stream)
        .map(Staging.Debt::id)
        .toList();
  }
}
