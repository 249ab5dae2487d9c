package io.freshet.staging.leader;

import io.freshet.control.ClusterMap;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * Which assembler a shard's leader notifies. Its own node comes first, since then the fetch costs
 * no round trip and no failover. Any link that an assembler needs may be cut, so the next one gets
 * its turn when releases stop. Two at once do no harm.
 *
 * <p>Time counts in the leader's own steps, so a pause of this node is held against nobody.
 */
final class AssemblerChoice {
  private static final long STEP_NANOS = Duration.ofMillis(250).toNanos();

  /** An assembler that hears the notices answers some of them in each step. */
  private static final int SILENT_STEPS = 4;

  /** Overload makes the cut stand still too, so each turn that does not help doubles this. */
  private static final int STANDSTILL_STEPS = 10;

  private static final int MOST_DOUBLINGS = 3;
  private static final int STEPS_UNTIL_RETURN = 240;

  private final NodeId self;
  private long steppedAtNanos;
  private int turn;
  private int stepsOfTurn;
  private int silentSteps;
  private int standstillSteps;
  private int fruitlessTurns;

  AssemblerChoice(NodeId self, long nowNanos) {
    this.self = self;
    this.steppedAtNanos = nowNanos;
  }

  /** One of a shard's assemblers, of which there must be some. */
  NodeId among(List<NodeId> assemblers, ClusterMap map) {
    if (turn == 0 && assemblers.contains(self)) {
      return self;
    }
    List<NodeId> live =
        assemblers.stream()
            .filter(node -> node.equals(self) || map.isAlive(node))
            .sorted(Comparator.comparing(node -> !node.equals(self)))
            .toList();
    List<NodeId> choices = live.isEmpty() ? assemblers : live;
    return choices.get(turn % choices.size());
  }

  /** An assembler has told of the cut. */
  void heard(boolean moved) {
    silentSteps = 0;
    if (moved) {
      standstillSteps = 0;
      fruitlessTurns = 0;
    }
  }

  /**
   * @param waiting whether the shard has changes that are not in the cut
   */
  void tick(boolean waiting, long nowNanos) {
    if (nowNanos - steppedAtNanos < STEP_NANOS) {
      return;
    }
    steppedAtNanos = Math.max(steppedAtNanos + STEP_NANOS, nowNanos - STEP_NANOS / 2);
    standstillSteps = waiting ? standstillSteps + 1 : 0;
    if (++silentSteps > SILENT_STEPS) {
      begin(turn + 1);
    } else if (standstillSteps > STANDSTILL_STEPS << fruitlessTurns) {
      fruitlessTurns = Math.min(MOST_DOUBLINGS, fruitlessTurns + 1);
      begin(turn + 1);
    } else if (turn > 0 && ++stepsOfTurn > STEPS_UNTIL_RETURN) {
      begin(0);
    }
  }

  private void begin(int next) {
    turn = next;
    stepsOfTurn = 0;
    silentSteps = 0;
    standstillSteps = 0;
  }
}
