package io.freshet.sources.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sources.kafka.client.Leadership.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LeadershipTest {
  private static final View BEFORE = new View(2, 0, Set.of(1, 2, 3));
  private static final View AFTER = new View(3, 1, Set.of(1, 3));

  private static Optional<Integer> proven(Map<Integer, View> views) {
    return new Leadership(views).proven(views.keySet());
  }

  @Test
  void aLeaderIsProvedOnlyByAllThatCouldSucceedIt() {
    assertThat(proven(Map.of(2, BEFORE))).isEmpty();
    assertThat(proven(Map.of(1, BEFORE, 2, BEFORE))).isEmpty();
    assertThat(proven(Map.of(1, BEFORE, 2, BEFORE, 3, BEFORE))).contains(2);
    assertThat(proven(Map.of(2, new View(2, 0, Set.of(2))))).contains(2);
  }

  @Test
  void anEarlierAnswerProvesNothing() {
    assertThat(new Leadership(Map.of(1, BEFORE, 2, BEFORE, 3, BEFORE)).proven(Set.of(1, 2)))
        .isEmpty();
  }

  @Test
  void aDeposedLeaderDoesNotHoldUpItsSuccessor() {
    Map<Integer, View> views = Map.of(1, AFTER, 2, BEFORE, 3, AFTER);

    assertThat(proven(views)).contains(3);
  }

  @Test
  void anUncleanElectionCountsOnceAnyBrokerTellsOfIt() {
    assertThat(proven(Map.of(2, new View(2, 0, Set.of(2)), 1, AFTER))).isEmpty();
  }

  @Test
  void noBrokerIsProvedOnceASuccessorKnowsOfItsElection() {
    int proofs = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      Map<Integer, View> views = new HashMap<>(Map.of(1, BEFORE, 2, BEFORE, 3, BEFORE));
      View last = BEFORE;
      for (int elections = random.nextInt(4); elections > 0; elections--) {
        List<Integer> heirs = new ArrayList<>(new TreeSet<>(last.inSync()));
        int leader = heirs.get(random.nextInt(heirs.size()));
        heirs.removeIf(broker -> broker != leader && random.nextInt(3) == 0);
        View next = new View(leader, last.epoch() + 1, Set.copyOf(heirs));
        views.replaceAll((broker, old) -> broker == leader || random.nextBoolean() ? next : old);
        last = next;
      }
      views.keySet().removeIf(_ -> random.nextInt(4) == 0);

      assertThat(proven(views))
          .as("seed %d", seed)
          .isIn(Optional.empty(), Optional.of(last.leader()));
      proofs += proven(views).isPresent() ? 1 : 0;
    }
    assertThat(proofs).isGreaterThan(500);
  }
}
