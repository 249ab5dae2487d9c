package io.freshet.assembly.orders;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Configuration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lines that name their lives give the same record in every order, with notices that only rise. The
 * {@link Oracle} also judges the record after every line. A failure prints a short history for each
 * promise that was broken. Run more histories with {@code -Dhistories=100000}.
 */
class AnyOrderTest {
  private static final int HISTORIES = Integer.getInteger("histories", 500);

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
    judge(HISTORIES, random -> Trial.draw(way, configuration, random));
  }

  @ParameterizedTest
  @EnumSource
  void soDoesAnOrderThatIsInterrupted(Interruption interruption) {
    List<Map.Entry<Way, Configuration>> all = new ArrayList<>();
    for (Way way : Way.values()) {
      all.add(Map.entry(way, way.configuration(false)));
      all.add(Map.entry(way, way.configuration(true)));
    }
    judge(
        2 * HISTORIES,
        random -> {
          Map.Entry<Way, Configuration> drawn = all.get(random.nextInt(all.size()));
          return Trial.draw(drawn.getKey(), drawn.getValue(), random)
              .interrupted(interruption, random);
        });
  }

  /**
   * Without lives a late value may count for the next item, so the records may differ. Whether the
   * item is served still may not, unless that depends on which item a value is for.
   */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"REQUIRED", "CHILDS_LINK"})
  void linesWithoutLivesHideTheItemInEveryOrder(Way way) {
    List<Configuration> both = List.of(way.configuration(false), way.configuration(true));
    judge(HISTORIES, random -> Trial.drawWithoutLives(way, both.get(random.nextInt(2)), random));
  }

  private static void judge(int histories, Function<Random, Trial> trials) {
    Map<String, Integer> counts = new TreeMap<>();
    Map<String, Trial> shortest = new TreeMap<>();
    for (int seed = 0; seed < histories; seed++) {
      Trial trial = trials.apply(new Random(seed * 0x9E3779B97F4A7C15L));
      Run.Broken broken = trial.broken();
      String kind = broken == null ? null : trial.way() + ", " + broken.kind;
      if (broken != null && counts.merge(kind, 1, Integer::sum) <= SHRUNK) {
        shortest.merge(
            kind, trial.shrunk(), (a, b) -> a.steps().size() <= b.steps().size() ? a : b);
      }
    }

    StringBuilder report = new StringBuilder();
    shortest.forEach((kind, trial) ->
        report.append(
            "%n%s, %d of %d: %s%s"
                .formatted(
                    trial.way(), counts.get(kind), histories, trial.broken().getMessage(), trial)));
    assertThat(shortest).withFailMessage("%s", report).isEmpty();
  }
}
