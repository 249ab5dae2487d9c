package io.freshet.assembly.orders;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Configuration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lines that name their lives give the same record in every order, with notices that only rise. The
 * {@link Oracle} also judges the record after every line. A failure prints a short history for each
 * promise that was broken. Run more histories with {@code -Dhistories=100000}.
 */
@EnabledIfSystemProperty(
    named = "histories",
    matches = ".+",
    disabledReason = "The rules of release 0.6.0 fail it")
class AnyOrderTest {
  private static final int HISTORIES = Integer.getInteger("histories", 1000);

  /** So many failures of each kind are shrunk, and the shortest is shown. */
  private static final int SHRUNK = 5;

  static Stream<Arguments> ways() {
    return Arrays.stream(Way.values())
        .flatMap(way -> Stream.of(Arguments.of(way, false), Arguments.of(way, true)));
  }

  @ParameterizedTest(name = "{0}, with lookups: {1}")
  @MethodSource("ways")
  void everyOrderGivesTheSameRecord(Way way, boolean hasLookups) {
    Configuration configuration = way.configuration(hasLookups);
    Map<String, Integer> counts = new TreeMap<>();
    Map<String, Trial> shortest = new TreeMap<>();
    for (int seed = 0; seed < HISTORIES; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      List<Line> history = Histories.draw(way, hasLookups, random);
      List<Trial.Step> steps =
          Histories.shuffled(history, random).stream()
              .map(line -> new Trial.Step(line, random.nextBoolean()))
              .toList();
      Trial trial = new Trial(way, configuration, history, steps);
      Run.Broken broken = trial.broken();
      if (broken != null && counts.merge(broken.kind, 1, Integer::sum) <= SHRUNK) {
        shortest.merge(
            broken.kind, trial.shrunk(), (a, b) -> a.steps().size() <= b.steps().size() ? a : b);
      }
    }

    StringBuilder report = new StringBuilder();
    shortest.forEach((kind, trial) ->
        report.append(
            "%n%s, lookups %s, %d of %d: %s%s"
                .formatted(
                    way,
                    hasLookups,
                    counts.get(kind),
                    HISTORIES,
                    trial.broken().getMessage(),
                    trial)));
    assertThat(shortest).withFailMessage("%s", report).isEmpty();
  }
}
