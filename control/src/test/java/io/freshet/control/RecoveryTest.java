package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.control.cut.CutClock;
import io.freshet.control.recovery.Prospect;
import io.freshet.control.recovery.Recovery;
import io.freshet.model.Cut;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Defence;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.level.Release;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes n0 to n2 have only the control role, and the others all but that. */
class RecoveryTest {
  private static final String YAML =
      """
      owner: a
      groups:
        a: {fields: {title: text}}
        b: {fields: {note: text}}
      sources:
        first: {type: kafka, group: a}
        second: {type: kafka, group: b}
      """;
  private static final String MORE = YAML.replace("title: text", "title: text, plot: text");
  private static final String OTHER = YAML.replace("note: text", "note: text, tag: keyword");
  private static final List<String> MEMBERS = List.of("n0", "n1", "n2");

  /** Longer than a node believes in the last leader that it heard. */
  private static final Duration SILENCE = Duration.ofSeconds(12);

  private TestCluster cluster = start(new World(1), 6, 2);
  private World world = cluster.world;

  private static TestCluster start(World world, int size, int shards) {
    TestCluster cluster =
        new TestCluster(world, ClusterSettings.of(size).withShards(shards), "n0", "n1", "n2");
    Set<Role> control = EnumSet.of(Role.CONTROL);
    for (int i = 0; i < size; i++) {
      cluster.add(
          "n" + i, "zone" + i % 3, i < 3 ? control : EnumSet.complementOf(EnumSet.copyOf(control)));
    }
    cluster.settle();
    world.await(cluster.any().admin().apply(YAML));
    return cluster;
  }

  private void replaceCluster(World other, int size, int shards) {
    cluster = start(other, size, shards);
    world = other;
  }

  private CompletableFuture<Recovery.Outcome> recoverThrough(String node) {
    return cluster.control(node).recovery().run((_, _, _, _) -> {});
  }

  private Recovery.Outcome recover() {
    return world.await(recoverThrough("n3"));
  }

  private Prospect prospect() {
    return world.await(cluster.control("n4").recovery().prospect());
  }

  private void lose(String... nodes) {
    Stream.of(nodes).forEach(node -> world.node(node).kill());
    world.runFor(SILENCE);
  }

  private void put(String node, String key, String value) {
    world.await(cluster.control(node).metadata().put(key, ByteString.copyFromUtf8(value)));
  }

  private String get(String key) {
    return world
        .await(cluster.control("n4").metadata().get(key))
        .map(entry -> entry.value().toStringUtf8())
        .orElse(null);
  }

  private Cut cutAt(String node) {
    return world.await(cluster.control(node).cuts().read());
  }

  private void writeAndRelease() {
    List<Long> heads = cluster.writeToEachShard();
    for (int shard = 0; shard < heads.size(); shard++) {
      cluster.commit(shard);
      world.await(cluster.control("n3").cuts().release(shard, heads.get(shard)));
    }
  }

  private Configuration configuration() {
    return world.await(cluster.control("n4").admin().configuration());
  }

  private static List<NodeId> ids(String... nodes) {
    return Stream.of(nodes).map(NodeId::new).toList();
  }

  private void assertRefused(String why) {
    assertThat(prospect().isRemedy()).isFalse();
    assertThatThrownBy(this::recover)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(why);
    assertThat(cluster.running())
        .allMatch(node -> world.node(node).environment().rpc().recovery() == 0);
  }

  @Test
  void isRefusedWhileTheGroupHasItsMajority() {
    assertRefused("has a leader");
    lose("n0");
    assertRefused("has a leader");

    world.network().partition(ids("n1"), ids("n2"));
    world.runFor(SILENCE);
    assertRefused("are up with their data");
  }

  @Test
  void isRefusedIfAShardLacksItsMajority() {
    lose("n0", "n1", "n5");
    assertThat(prospect().isRemedy()).isTrue();

    world.network().partition(ids("n3"), ids("n4"));
    world.runFor(SILENCE);
    assertRefused("shards 0, 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsForAShardThatIsElectingALeader(boolean onlyLooks) {
    lose("n0", "n1");
    String leader = cluster.leaderOf(0).leader().address();
    String other = leader.equals("n3") ? "n4" : "n3";
    world.node(leader).pause();

    Prospect prospect =
        onlyLooks
            ? world.await(cluster.control(other).recovery().prospect())
            : world.await(recoverThrough(other)).before();

    assertThat(prospect.obstacles()).isEmpty();
    assertThat(prospect.isRemedy()).isTrue();
  }

  @Test
  void anAttemptOutlastsAnElectionOfSomeSeconds() {
    lose("n0", "n1", "n5");
    CompletableFuture<Recovery.Outcome> run = recoverThrough("n3");
    world.runUntil(() ->
        Stream.of("n3", "n4")
            .allMatch(node -> world.node(node).environment().rpc().recovery() > 0));
    world.node("n4").kill();
    world.runFor(Duration.ofSeconds(5));
    cluster.restart("n5");

    assertThat(world.await(run).layout().recovery()).isEqualTo(1);
  }

  @Test
  void isRefusedBeforeTheUpgradeIsFinished() {
    World older = new World(2);
    Release last = new Release("0.6.0", Release.LEVEL_06, Release.LEVEL_06);
    IntStream.range(0, 6)
        .mapToObj(i -> older.node("n" + i))
        .forEach(node -> {
          node.setRelease(last);
          node.disk().wipe();
          node.restart();
        });
    replaceCluster(older, 6, 1);
    lose("n0", "n1");
    assertRefused("needs level 5");
  }

  @Test
  void aSurvivorThatWaitsForWitnessesIsNotPassedOver() {
    put("n3", "kept", "yes");
    lose("n0", "n1");
    world.node("n2").crash();
    cluster.restart("n2");
    world.runFor(SILENCE);
    assertRefused("freshet vouch");
  }

  @Test
  void takesTheNewestMapFromAnyNodeAndTheMetadataFromTheSurvivor() {
    put("n3", "early", "kept");
    world.runFor(Duration.ofSeconds(1));
    world.network().isolate(new NodeId("n2"));
    world.runFor(Duration.ofSeconds(3));
    Gap missed = Gap.of(Doubt.LOSS, "first", 0, "offset 7", "it was dropped");
    world.await(cluster.control("n3").metadata().put(Metadata.GAPS, Gap.encode(List.of(missed))));
    world.await(cluster.control("n3").admin().apply(MORE));
    put("n3", "late", "lost");
    long lateRevision = world.await(cluster.control("n3").metadata().revisionOf("late"));
    world.node("n0").kill();
    world.node("n1").kill();
    world.network().heal();
    world.runFor(SILENCE);

    assertThat(recover().before().survivor()).isEqualTo("n2");

    assertThat(get("early")).isEqualTo("kept");
    assertThat(get("late")).isNull();
    assertThat(configuration().yaml()).isEqualTo(MORE);
    List<Gap> gaps = cluster.control("n4").view().map().gaps();
    assertThat(gaps.getFirst()).isEqualTo(missed);
    assertThat(gaps.subList(1, gaps.size()))
        .allMatch(gap -> gap.kind() == Doubt.RECOVERED)
        .map(Gap::source)
        .containsExactly("first", "second");
    assertThat(
            Gap.decode(
                world.await(cluster.any().metadata().get(Metadata.GAPS)).orElseThrow().value()))
        .isEqualTo(gaps);
    // No holder of a lost revision can win by it, and a node's next run can write too.
    world.node("n3").kill();
    cluster.restart("n3");
    put("n3", "late", "again");
    assertThat(world.await(cluster.any().metadata().revisionOf("late")))
        .isGreaterThan(lateRevision);
  }

  @Test
  void carriesMoreMetadataThanOneEntryHolds() {
    String large = "x".repeat(200_000);
    IntStream.range(0, 60).forEach(i -> put("n3", "large/" + i, large));
    world.runFor(Duration.ofSeconds(1));
    lose("n0", "n1");
    recover();
    assertThat(world.await(cluster.control("n4").metadata().count("large/"))).isEqualTo(60);
  }

  @Test
  void withoutASurvivorNeitherTheCutNorItsTimeGoesBack() {
    CutClock.start(cluster.any().metadata());
    MEMBERS.forEach(node -> world.node(node).jumpClock(Duration.ofHours(1)));
    world.runFor(Duration.ofSeconds(2));
    writeAndRelease();
    Cut before = cutAt("n5");
    long time = cluster.control("n5").cuts().millis();
    MEMBERS.forEach(node -> world.node(node).jumpClock(Duration.ofHours(-1)));
    lose("n0", "n1", "n2");
    MEMBERS.forEach(cluster::wipeAndRestart);
    world.runFor(SILENCE);
    assertThat(prospect().emptied()).isEqualTo(MEMBERS);

    assertThat(recover().before().survivor()).isNull();

    cluster.settle();
    assertThat(before).isEqualTo(Cut.of(List.of(1L, 1L)));
    assertThat(cutAt("n4")).isEqualTo(Cut.of(List.of(2L, 2L)));
    assertThat(cluster.control("n4").cuts().millis())
        .isEqualTo(time)
        .isGreaterThan(world.node("n4").environment().loop().wallMillis());
    assertThat(cluster.any().admin().status().controllers())
        .hasSameElementsAs(ids("n0", "n1", "n2"));
  }

  @Test
  void withoutAnyControlNodeTheGroupWaitsOnItsFounderUntilOneJoins() {
    lose("n0", "n1", "n2");
    assertThat(recover().layout().controllers().getWantedList()).containsExactly("n3");
    writeAndRelease();

    cluster.wipeAndRestart("n1");
    cluster.settle();
    assertThat(cluster.any().admin().status().controllers()).isEqualTo(ids("n1"));
    assertThat(cutAt("n4")).isEqualTo(Cut.of(List.of(1L, 1L)));
  }

  @Test
  void anOldMajorityThatGoesOnAloneChangesNothingAndBecomesOrdinary() {
    lose("n0", "n1");
    recover();
    put("n3", "shared", "new");

    world.network().partition(ids("n0", "n1"), ids("n2", "n3", "n4", "n5"));
    cluster.restart("n0");
    cluster.restart("n1");
    world.runFor(Duration.ofSeconds(5));
    put("n0", "shared", "old");
    world.await(cluster.control("n0").admin().apply(OTHER));
    world.network().heal();
    cluster.settle();

    assertThat(get("shared")).isEqualTo("new");
    assertThat(cluster.running())
        .hasSize(6)
        .allMatch(node -> cluster.control(node).view().map().configuration().yaml().equals(YAML));
    assertThat(cluster.any().admin().status().controllers())
        .hasSameElementsAs(ids("n0", "n1", "n2"));
    assertThat(MEMBERS)
        .allSatisfy(node ->
            assertThat(world.node(node).disk().files())
                .noneMatch(file -> file.contains("control.")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepersThatWereFrozenGiveNoOldCutWhenTheyWake(boolean isDefended) {
    Set<Defence> defences = EnumSet.allOf(Defence.class);
    if (!isDefended) {
      defences.remove(Defence.RECOVERY_FENCE);
    }
    replaceCluster(new World(3, defences), 6, 1);
    writeAndRelease();
    world.node("n0").pause();
    world.node("n1").pause();
    world.runFor(SILENCE);
    world.network().partition(ids("n0", "n1"), ids("n2", "n3", "n4", "n5"));
    recover();
    writeAndRelease();
    assertThat(cutAt("n4").sequence(0)).isEqualTo(2);

    cluster.leaderless.add(0);
    world.node("n0").resume();
    world.node("n1").resume();
    long seen =
        world.await(
            cluster
                .control("n0")
                .cuts()
                .read()
                .thenApply(cut -> cut.sequence(0))
                .exceptionally(_ -> Cuts.UNKNOWN));

    assertThat(seen).isEqualTo(isDefended ? Cuts.UNKNOWN : 1);
  }

  @Test
  void ofTwoOperatorsAtOnceOneRecoversAndTheOtherIsRefused() {
    lose("n0", "n1");
    List<CompletableFuture<Recovery.Outcome>> runs =
        List.of(recoverThrough("n3"), recoverThrough("n5"));
    world.runUntil(() -> runs.stream().allMatch(CompletableFuture::isDone));

    assertThat(runs)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .singleElement()
        .satisfies(run -> assertThat(run.exceptionNow()).isInstanceOf(InvalidInputException.class));
    assertThatThrownBy(this::recover).hasMessageContaining("needs no recovery");
    cluster.settle();
    assertThat(cluster.map().recovery()).isEqualTo(1);
  }

  @Test
  void aRecoveryWhoseNodeDiesKeepsTheOldGroupShutOutAcrossRestartsAndCanBeRunAgain() {
    put("n3", "kept", "yes");
    world.runFor(Duration.ofSeconds(1));
    lose("n0", "n1");
    world.network().drop(message -> message.header().name().startsWith("recovery.metadata"));
    var _ = recoverThrough("n3");
    world.runFor(Duration.ofMillis(300));
    cluster.nodes.keySet().forEach(node -> world.node(node).kill());
    world.network().heal();
    List.of("n0", "n1", "n2", "n4", "n5").forEach(cluster::restart);
    world.runFor(SILENCE);

    assertThatThrownBy(() -> put("n0", "kept", "no")).isInstanceOf(UnavailableException.class);
    assertThat(prospect()).matches(Prospect::isRemedy).matches(Prospect::isUnfinished);
    assertThat(world.await(recoverThrough("n5")).layout().recovery()).isEqualTo(2);
    assertThat(get("kept")).isEqualTo("yes");
    cluster.restart("n3");
    cluster.settle();
  }

  @Test
  void theOldStoreOutlastsANewGroupThatIsLostBeforeItHasItsMembers() {
    put("n3", "kept", "yes");
    world.runFor(Duration.ofSeconds(1));
    lose("n0", "n1");
    world.network().drop(message -> message.header().name().startsWith("raft.v1.page"));
    assertThat(recover().isSettled()).isFalse();
    world.network().heal();
    lose("n3");

    assertThat(world.await(recoverThrough("n4")).before().survivor()).isEqualTo("n2");
    assertThat(get("kept")).isEqualTo("yes");
  }

  @Test
  void aFleetRecoversWithoutTheNodesThatAreDown() {
    replaceCluster(new World(4), 123, 40);
    writeAndRelease();
    String[] down =
        cluster.map().shards().stream()
            .map(shard -> shard.staging().getLast().address())
            .filter(node -> !node.equals("n3") && !node.equals("n4"))
            .limit(15)
            .toArray(String[]::new);
    Stream.of(down).forEach(node -> world.node(node).pause());
    lose("n0", "n1", "n2");
    MEMBERS.forEach(cluster::wipeAndRestart);

    assertThat(recover().before().absent()).containsExactlyInAnyOrder(down);

    world.runFor(Duration.ofSeconds(3));
    assertThat(cluster.running())
        .allSatisfy(node -> assertThat(cutAt(node).sum()).isEqualTo(2 * 40));
    Stream.of(down).forEach(node -> world.node(node).resume());
    cluster.settle();
  }
}
