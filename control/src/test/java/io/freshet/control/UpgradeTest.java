package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private static final int LEVEL = Release.THIS.newestLevel();
  private static final Release NEXT = new Release("next", LEVEL, LEVEL + 1);
  private static final List<String> NODES = List.of("n0", "n1", "n2", "n3");
  private static final String YAML = "owner: a\ngroups:\n  a: {fields: {title: text}}\n";
  private static final String MORE = YAML + "  b: {fields: {note: text}}\n";

  private final TestCluster cluster = TestCluster.of(1, NODES.size());

  private void restart(String node, Release release) {
    cluster.world.node(node).setRelease(release);
    cluster.restart(node);
    cluster.settle();
  }

  private Admin admin() {
    return cluster.any().admin();
  }

  private void finish() {
    cluster.world.await(admin().finishUpgrade());
  }

  private void assertAllWrite(int level) {
    assertThat(cluster.running())
        .isNotEmpty()
        .allMatch(node -> cluster.world.node(node).environment().level().current() == level);
  }

  @Test
  void theLevelRisesOnlyOnRequestAndOnceEveryNodeHasIt() {
    finish();
    NODES.forEach(node -> restart(node, NEXT));
    assertThat(admin().upgrade().isUnfinished()).isTrue();
    restart("n2", Release.THIS);
    assertThatThrownBy(this::finish).hasMessageContaining("node n2 still runs release");
    restart("n2", NEXT);
    assertAllWrite(LEVEL);

    finish();
    assertAllWrite(LEVEL + 1);
    finish();
    assertThat(admin().upgrade().isUnfinished()).isFalse();
  }

  @Test
  void aNodeThatIsDownMustBeDrainedAndStopsIfItReturnsTooOld() {
    NODES.forEach(node -> restart(node, NEXT));
    cluster.world.node("n3").crash();
    cluster.settle();
    assertThatThrownBy(this::finish).hasMessageContaining("node n3 is down");
    cluster.world.await(admin().drain(new NodeId("n3")));
    cluster.settle();
    finish();

    cluster.world.node("n3").setRelease(Release.THIS);
    cluster.restart("n3");
    assertThatThrownBy(cluster::settle).hasStackTraceContaining("is too old");
  }

  @Test
  void theNewerReleaseTakesAConfigurationBeforeTheFinish() {
    restart("n0", NEXT);
    cluster.world.await(admin().apply(YAML));
    NODES.forEach(node -> restart(node, NEXT));
    cluster.world.await(admin().apply(MORE));
    restart("n1", Release.THIS);
    assertThat(cluster.control("n1").view().map().configuration().yaml()).isEqualTo(MORE);
    assertAllWrite(LEVEL);
  }

  @Test
  void aNewClusterBeginsAtTheNewestLevelThatAllItsNodesHave() {
    for (int newer = 2; newer <= 3; newer++) {
      TestCluster fresh = TestCluster.unstarted(1, 3, ClusterSettings.of(3));
      for (int node = 0; node < 3; node++) {
        fresh.world.node("n" + node).setRelease(node < newer ? NEXT : Release.THIS);
        fresh.world.node("n" + node).restart();
        fresh.add(node);
      }
      fresh.settle();
      assertThat(fresh.any().admin().upgrade().level()).isEqualTo(newer == 3 ? LEVEL + 1 : LEVEL);
    }
  }
}
