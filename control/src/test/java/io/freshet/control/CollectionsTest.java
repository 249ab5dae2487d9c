package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.freshet.control.node.ShardHost;
import io.freshet.control.wire.ShardReport;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Several collections under one control group. */
class CollectionsTest {
  private static final Configuration FIRST =
      Configuration.parse("{owner: a, groups: {a: {fields: {title: text}}}}");
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  private TestCluster cluster;

  private <T> T await(CompletableFuture<T> future) {
    return cluster.world.await(future);
  }

  private void create(String name) {
    await(cluster.any().admin().create(name, FIRST));
  }

  private Control of(String name) {
    return cluster.collections.get(cluster.running().getLast(), name);
  }

  /** Nodes n0 to n2 have only the control role, and n3 to n5 all but that. */
  private void startWithControlApart() {
    cluster = TestCluster.unstarted(1, 6, ClusterSettings.of(6).withShards(1));
    EnumSet<Role> control = EnumSet.of(Role.CONTROL);
    IntStream.range(0, 6)
        .forEach(i ->
            cluster.add("n" + i, "zone" + i % 3, i < 3 ? control : EnumSet.complementOf(control)));
    cluster.settle();
  }

  private void loseAndRecover() {
    Stream.of("n0", "n1", "n2").forEach(node -> cluster.world.node(node).kill());
    cluster.world.runFor(Duration.ofSeconds(12));
    cluster.world.network().heal();
    cluster.wipeAndRestart("n0");
    cluster.world.runFor(Duration.ofSeconds(2));
    await(cluster.control("n3").recovery().run((_, _, _, _) -> {}));
  }

  @Test
  void smallOnesGetOneShardEachAndShareTheNodesEvenlyWithoutMovingDefault() {
    cluster = TestCluster.unstarted(1, 12, ClusterSettings.of(12));
    IntStream.range(0, 12).forEach(cluster::add);
    cluster.settle();
    List<Placement> before = cluster.map().shards();

    IntStream.range(0, 12).forEach(i -> create("c" + i));
    cluster.settle();

    assertThat(cluster.map().shards()).isEqualTo(before);
    Multiset<NodeId> copies = HashMultiset.create();
    Multiset<NodeId> leads = HashMultiset.create();
    for (int i = 0; i < 12; i++) {
      Placement only = Iterables.getOnlyElement(of("c" + i).view().map().shards());
      assertThat(only.search()).hasSameElementsAs(only.staging()).hasSize(3);
      copies.addAll(only.staging());
      leads.add(only.staging().getFirst());
    }
    assertThat(copies.entrySet()).hasSize(12).allMatch(node -> node.getCount() == 3);
    assertThat(leads.entrySet()).allMatch(node -> node.getCount() <= 2);
  }

  @Test
  void preferredNodeLeadsANewCollectionFromItsFirstWriteOn() {
    cluster = TestCluster.of(1, 3);
    for (int i = 0; i < 6; i++) {
      String name = "c" + i;
      create(name);
      cluster.world.runFor(Duration.ofMillis(900));
      ClusterMap map = of(name).view().map();
      assertThat(cluster.leaderOfGroup(ShardHost.groupName(map.clusterId(), 0, 0)))
          .isEqualTo(map.placement(0).staging().getFirst().address());
    }
  }

  @Test
  void collectionIsSplitWhenItsShardIsFullAndNotBecauseThereAreMachines() {
    cluster = TestCluster.unstarted(1, 12, ClusterSettings.of(12));
    IntStream.range(0, 12).forEach(cluster::add);
    cluster.settle();
    create("channels");
    cluster.settle();
    String leader = of("channels").view().map().placement(0).staging().getFirst().address();
    ShardReport.Builder report =
        ShardReport.newBuilder().setSequenceBound(1024).setSplittable(true);

    cluster.shardsOfCollections.get(leader, "channels").report(0, report.build());
    cluster.settle();
    assertThat(of("channels").view().map().placements()).hasSize(1);

    cluster
        .shardsOfCollections
        .get(leader, "channels")
        .report(0, report.setOversized(true).build());
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(of("channels").view().map().placements()).hasSize(2);
  }

  @Test
  void drainWaitsForEveryCollection() {
    cluster = TestCluster.of(1, 4);
    create("channels");
    cluster.settle();
    NodeId drained = of("channels").view().map().placement(0).staging().getFirst();

    await(cluster.any().admin().drain(drained));
    assertThat(cluster.any().admin().status().dutiesLeft().get(drained))
        .contains("shard 0 of collection channels");
    cluster.settle();

    assertThat(cluster.any().admin().status().dutiesLeft().get(drained)).isEmpty();
    assertThat(of("channels").view().map().placement(0).staging())
        .hasSize(3)
        .doesNotContain(drained);
  }

  @Test
  void eachHasItsOwnCutAndMetadataAndALateWriteOfADroppedOneIsRefused() {
    cluster = TestCluster.of(1, 3);
    create("channels");
    cluster.settle();
    Control old = of("channels");
    await(old.cuts().release(0, 7));
    await(old.metadata().put("key", VALUE));
    assertThat(await(cluster.any().cuts().read()).sequence(0)).isZero();
    assertThat(await(cluster.any().metadata().get("key"))).isEmpty();
    assertThat(await(old.metadata().list("", "", 10)))
        .extracting(Metadata.Entry::key)
        .containsExactly("key");

    await(old.admin().drop());
    create("channels");
    cluster.settle();

    assertThatThrownBy(() -> await(old.metadata().put("key", VALUE)))
        .hasMessageContaining("dropped");
    assertThatThrownBy(() -> await(old.admin().splitInto(2))).hasMessageContaining("dropped");
    assertThat(await(cluster.any().metadata().count(CollectionId.FOLDERS))).isZero();
    assertThat(await(of("channels").cuts().read()).sequence(0)).isZero();
    assertThat(of("channels").view().map().configuration().epoch())
        .isNotIn(0L, old.view().map().configuration().epoch());
  }

  @Test
  void refusesOneMoreThanTheLimitAndATakenName() {
    cluster = TestCluster.of(1, 1);
    IntStream.range(1, CollectionId.MOST).forEach(i -> create("c" + i));

    assertThatThrownBy(() -> create("c1")).hasMessageContaining("was made meanwhile");
    assertThatThrownBy(() -> create("more")).hasMessageContaining("may have 64 collections");
  }

  @Test
  void refusesASecondBeforeTheUpgradeIsFinished() {
    cluster = TestCluster.unstarted(1, 1, ClusterSettings.of(1));
    cluster.world.node("n0").setRelease(new Release("0.6.0", Release.LEVEL_06, Release.LEVEL_06));
    cluster.world.node("n0").disk().wipe();
    cluster.world.node("n0").restart();
    cluster.add(0);
    cluster.settle();

    assertThatThrownBy(() -> create("channels")).hasMessageContaining("upgrade finish");
  }

  @Test
  void recoveryKeepsEachAndOneThatIsMadeAfterItHasACut() {
    startWithControlApart();
    create("earlier");
    cluster.settle();

    loseAndRecover();
    create("later");
    cluster.world.runFor(Duration.ofSeconds(10));

    assertThat(of("earlier").view().map().configuration().version()).isGreaterThan(1);
    for (String name : List.of("earlier", "later")) {
      await(of(name).cuts().release(0, 7));
      assertThat(await(of(name).cuts().read()).sequence(0)).isEqualTo(7);
    }
  }

  @Test
  void shardThatHasNoGroupYetDoesNotStandInTheWayOfARecovery() {
    startWithControlApart();
    cluster
        .world
        .network()
        .drop(message ->
            message.to().address().equals("n4") && message.header().name().startsWith("control."));
    var _ = cluster.control("n3").admin().create("unborn", FIRST);
    cluster.world.runUntil(() -> of("unborn") != null && of("unborn").view().map() != null);
    assertThat(of("unborn").view().map().placement(0).staging()).contains(new NodeId("n4"));

    loseAndRecover();
    cluster.world.runFor(Duration.ofSeconds(10));

    assertThat(await(of("unborn").cuts().release(0, 7))).isEqualTo(7);
    assertThat(await(cluster.any().admin().missingCopies()))
        .noneMatch(line -> line.contains("unborn"));
  }
}
