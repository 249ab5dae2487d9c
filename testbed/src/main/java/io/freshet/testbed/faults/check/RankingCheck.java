package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Event;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * At one cut, a search gives the same hits, order and scores through every node. Provisional scores
 * excuse another order, but not another number of hits, and they end when the cluster settles.
 */
final class RankingCheck {
  private RankingCheck() {}

  static void check(List<Event> events, Findings findings) {
    Event.only(Event.Ranking.class, events).stream()
        .filter(answer -> answer.provisional() && answer.last())
        .forEach(answer ->
            findings.add(
                Findings.Promise.SAME_HITS, "provisional in a settled cluster: " + answer));
    for (List<Event.Ranking> answers : comparable(events)) {
      Event.Ranking first =
          answers.stream().filter(it -> !it.provisional()).findFirst().orElse(answers.getFirst());
      answers.stream()
          .filter(other ->
              other.provisional()
                  ? other.hits().size() != first.hits().size()
                  : !other.hits().equals(first.hits()))
          .findFirst()
          .ifPresent(other ->
              findings.add(
                  Findings.Promise.SAME_HITS,
                  "%s at cut %s (%s): node %d gives %s, and node %d gives %s"
                      .formatted(
                          first.search(),
                          first.cut(),
                          Event.seconds(first.start()),
                          first.node(),
                          first.hits(),
                          other.node(),
                          other.hits())));
    }
  }

  /** The sets of answers to one search at one cut. */
  static Collection<List<Event.Ranking>> comparable(List<Event> events) {
    return Event.only(Event.Ranking.class, events).stream()
        .collect(Collectors.groupingBy(answer -> List.of(answer.search(), answer.cut())))
        .values()
        .stream()
        .filter(answers -> answers.size() > 1)
        .toList();
  }
}
