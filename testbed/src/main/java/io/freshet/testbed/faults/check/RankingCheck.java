package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Event;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** At one cut, a search gives the same hits, order and scores through every node. */
final class RankingCheck {
  private RankingCheck() {}

  static void check(List<Event> events, Findings findings) {
    for (List<Event.Ranking> answers : comparable(events)) {
      Event.Ranking first = answers.getFirst();
      answers.stream()
          .filter(other -> !other.hits().equals(first.hits()))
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
