package io.freshet.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Condition;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private final SlowNodes marks = new SlowNodes(List.of());
  private Duration now = Duration.ZERO;

  @Test
  void nodeThatLooksWellOnlyWhileItIsSparedGetsItsWorkBackEverMoreSeldom() {
    int changes = run(3, Duration.ofHours(1), node -> node == 0 && !marks.isSlow("n0") ? 50 : 0);

    assertThat(changes).isBetween(2, 16);
    run(3, Duration.ofMinutes(17), _ -> 0);
    assertThat(marks.isSlow("n0")).isFalse();
  }

  @Test
  void noisyFleetChangesItsMapSeldomAndMarksAThirdAtMost() {
    Random random = new Random(1);
    int changes = run(384, Duration.ofMinutes(10), _ -> random.nextInt(5) < 2 ? 60 : 5);

    assertThat(changes).isLessThanOrEqualTo(40);
    assertThat(IntStream.range(0, 384).filter(node -> marks.isSlow("n" + node))).hasSize(128);
  }

  @Test
  void markEndsAtOnceIfTheOthersHaveBecomeFarWorseOff() {
    run(3, Duration.ofSeconds(5), node -> node == 0 ? 60 : 0);
    assertThat(marks.isSlow("n0")).isTrue();

    run(3, Duration.ofSeconds(2), node -> node == 0 ? 40 : 84);
    assertThat(marks.isSlow("n0")).isFalse();
  }

  @Test
  void nodesThatShareTheirCoresAreSlowOnlyTogether() {
    int[] lostPercent = {70, 10, 10, 60, 60, 70, 10, 10, 10};
    marks.judge(
        now,
        IntStream.range(0, 9)
            .mapToObj(node ->
                beat(
                    node,
                    Condition.newBuilder()
                        .setLostCpuPercent(lostPercent[node])
                        .setCoresId(1 + node / 3)))
            .toList());

    assertThat(IntStream.range(0, 9).filter(node -> marks.isSlow("n" + node)))
        .containsExactly(3, 4, 5);
  }

  @Test
  void thirdThatIsStolenIsSlowAndAFifthIsNot() {
    run(9, Duration.ofSeconds(5), node -> node == 0 ? 33 : node == 1 ? 20 : 7);

    assertThat(IntStream.range(0, 9).filter(node -> marks.isSlow("n" + node))).containsExactly(0);
  }

  /** A core that was timed beside a start may soon show a better time. */
  @Test
  void markForSlowCoresEndsWithItsCause() {
    marks.judge(now, withSpeeds(1000, 3000, 3000));
    assertThat(marks.isSlow("n0")).isTrue();

    marks.judge(now.plusSeconds(1), withSpeeds(2900, 3000, 3000));
    assertThat(marks.isSlow("n0")).isFalse();
  }

  @Test
  void markForStarvationEndsOnCoresThatAreOnlySomewhatSlow() {
    List<Heartbeat> fed = withSpeeds(2200, 3000, 3000);
    Heartbeat starved =
        fed.getFirst().toBuilder()
            .setCondition(Condition.newBuilder().setLostCpuPercent(90))
            .build();
    marks.judge(now, List.of(starved, fed.get(1), fed.get(2)));
    assertThat(marks.isSlow("n0")).isTrue();

    marks.judge(now.plusMinutes(1), fed);
    assertThat(marks.isSlow("n0")).isFalse();
  }

  @Test
  void markForSlowCoresOutlastsASlightGain() {
    marks.judge(now, withSpeeds(1800, 3000, 3000));
    marks.judge(now.plusMinutes(1), withSpeeds(2200, 3000, 3000));
    assertThat(marks.isSlow("n0")).isTrue();
  }

  private static List<Heartbeat> withSpeeds(int... speeds) {
    return IntStream.range(0, speeds.length)
        .mapToObj(node ->
            Heartbeat.newBuilder()
                .setSelf(Member.newBuilder().setAddress("n" + node).setSpeed(speeds[node]))
                .build())
        .toList();
  }

  @Test
  void linksOfOneNodeAreNamedTogether() {
    Map<String, Heartbeat> beats = new HashMap<>();
    for (int node = 0; node < 6; node++) {
      Condition.Builder condition = Condition.newBuilder().putLostPacketsPercent("dead", 50);
      if (node != 3) {
        condition.putLostPacketsPercent("n3", 2 + node);
      }
      beats.put("n" + node, beat(node, condition));
    }

    assertThat(Warnings.of(Layout.NONE, beats))
        .containsExactly(
            "the network loses up to 7% of the packets between n3 and n0, n1, n2 and 2 more");
  }

  /** Counts the times that the marks change. */
  private int run(int nodes, Duration time, IntUnaryOperator lostPercent) {
    int changes = 0;
    for (Duration end = now.plus(time); now.compareTo(end) < 0; now = now.plus(Roster.TICK)) {
      if (marks.isDue(now, nodes)) {
        List<Heartbeat> beats =
            IntStream.range(0, nodes)
                .mapToObj(node ->
                    beat(
                        node,
                        Condition.newBuilder().setLostCpuPercent(lostPercent.applyAsInt(node))))
                .toList();
        changes += marks.judge(now, beats) ? 1 : 0;
      }
    }
    return changes;
  }

  private static Heartbeat beat(int node, Condition.Builder condition) {
    return Heartbeat.newBuilder()
        .setSelf(Member.newBuilder().setAddress("n" + node))
        .setCondition(condition)
        .build();
  }
}
