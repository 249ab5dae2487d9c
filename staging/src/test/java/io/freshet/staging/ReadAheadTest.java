package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.staging.shard.RowFetcher;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.RoomReport;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, state: keyword}, hide_when: {state: [draft]}}
        notes: {versions: staging, fields: {note: text, views: long}}
      """;
  private static final int ITEMS = 12_000;
  private static final int BANNED = 3000;
  private static final String LARGE = "x".repeat(200);

  @Test
  void noNodeReadsOnItsLoopThoughMostRowsAreNotInMemory() {
    StagingCluster cluster = new StagingCluster(1, YAML, 4 << 20);
    cluster.world.runFor(Duration.ofSeconds(10));
    long seq = 0;
    for (int first = 0; first < ITEMS; first += 100) {
      cluster.write(IntStream.range(first, first + 100).mapToObj(i -> title(item(i))).toList());
    }
    RowFetcher fetcher = new RowFetcher(cluster.node(0).environment());
    Random random = new Random(1);
    for (int step = 0; step < 1500; step++) {
      ItemId id = item(random.nextInt(ITEMS / 4));
      Shard shard = cluster.machine(cluster.map().shardOf(id));
      long after = shard.sequence();
      cluster.write(
          List.of(
              title(item(random.nextInt(ITEMS))),
              new Change.Patch(id, 1, Fields.of(LARGE, seq), Fixtures.once(++seq))));
      cluster.world.await(fetcher.fetch(shard, after, Integer.MAX_VALUE));
      assertThat(cluster.world.await(cluster.staging().read(id)).cell(0).fields())
          .isEqualTo(Fields.of(LARGE));
    }

    assertThat(readsOnLoops(cluster)).isZero();
  }

  @Test
  void onlyLeadersReadTheRowsOfWrites() {
    StagingCluster cluster = new StagingCluster(1, YAML, 2L << 30);
    cluster.world.runFor(Duration.ofSeconds(30));
    List<ItemId> ids = IntStream.range(0, 900).mapToObj(ReadAheadTest::item).toList();
    cluster.write(ids.stream().map(ReadAheadTest::title).toList());
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.syncStores();
    IntStream.range(0, 3).forEach(cluster::crashAndRestart);
    cluster.world.runFor(Duration.ofSeconds(30));

    cluster.write(
        ids.stream().map(id -> new Change.Put(id, 0, Version.of(2), Fields.of("new"))).toList());
    cluster.world.runFor(Duration.ofSeconds(1));

    assertThat(sumOf("freshet.staging.row.reads", cluster)).isEqualTo(ids.size());
    assertThat(readsOnLoops(cluster)).isZero();

    IntStream.range(0, 3).forEach(cluster::crashAndRestart);
    cluster.world.runFor(Duration.ofSeconds(30));

    assertThat(sumOf("freshet.staging.row.reads", cluster)).as("in the replay").isZero();
    assertThat(cluster.items())
        .hasSameSizeAs(ids)
        .allMatch(item -> Fields.of("new").equals(item.row().cell(0).fields()));
  }

  @Test
  void norDoesItForTheItemsOfABan() {
    StagingCluster cluster =
        new StagingCluster(
            1,
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text, creator_id: keyword}}
              creator:
                link: catalog.creator_id
                fields: {about: text, state: keyword}
                hide_when: {state: [banned]}
            """,
            2L << 30);
    cluster.world.runFor(Duration.ofSeconds(30));
    cluster.settle(cluster.write(List.of(creator(1, "fine"))));
    for (int first = 0; first < BANNED; first += 100) {
      cluster.settle(
          cluster.write(
              IntStream.range(first, first + 100)
                  .<Change>mapToObj(
                      i -> new Change.Put(item(i), 0, Version.of(1), Fields.of(LARGE, "ada")))
                  .toList()));
    }
    for (int shard = 0; shard < 3; shard++) {
      cluster.world.await(cluster.machine(shard).writeBack());
      cluster.machine(shard).store().sync();
    }
    IntStream.range(0, 3).forEach(cluster::crashAndRestart);
    cluster.world.runFor(Duration.ofSeconds(30));
    // So that each copy is priced against the one that it replaces.
    cluster.service(1).room().report(RoomReport.newBuilder().setSlots(1 << 30).build());
    double before = readsOnLoops(cluster);

    cluster.settle(cluster.write(List.of(creator(2, "banned"))));

    assertThat(readsOnLoops(cluster) - before).isLessThan(BANNED / 100.0);
  }

  private static Change creator(long version, String state) {
    return new Change.Put(ItemId.of("ada"), 1, Version.of(version), Fields.of(LARGE, state));
  }

  private static double readsOnLoops(StagingCluster cluster) {
    return sumOf("freshet.staging.loop.reads", cluster);
  }

  private static double sumOf(String counter, StagingCluster cluster) {
    return IntStream.range(0, 3)
        .mapToObj(node -> cluster.node(node).environment().meters())
        .mapToDouble(meters -> meters.get(counter).counter().count())
        .sum();
  }

  private static ItemId item(int number) {
    return ItemId.of("item-" + number);
  }

  private static Change title(ItemId id) {
    return new Change.Put(id, 0, Version.of(1), Fields.of(LARGE));
  }
}
