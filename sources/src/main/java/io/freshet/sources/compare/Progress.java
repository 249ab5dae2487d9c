package io.freshet.sources.compare;

import io.freshet.model.Gap;
import io.freshet.sources.audit.Check;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far a source's comparisons have come, as the control group keeps it.
 *
 * @param scope names the settings and fields under which they were made
 * @param covered names the topics, and the fields that can hide
 */
record Progress(String scope, String covered, Ids ids, AllFields fields, Findings findings) {
  /**
   * The gaps that were open, and the last request that had been made, before a pass began.
   *
   * @param call as {@link Comparisons#lastCall} has it
   */
  record Errand(Set<String> gaps, long call) {
    static final Errand NONE = new Errand(Set.of(), 0);

    static Errand of(Collection<Gap> gaps, long call) {
      return new Errand(gaps.stream().map(Errand::nameOf).collect(Collectors.toSet()), call);
    }

    private static String nameOf(Gap gap) {
      return gap.cause() + " " + gap.openedAtMillis();
    }

    boolean has(Gap gap) {
      return gaps.contains(nameOf(gap));
    }
  }

  /**
   * The last whole comparison of ids and hiding fields.
   *
   * @param beganAt before the first, when the source began to be compared
   * @param done null before the first under this scope
   */
  record Ids(long beganAt, long rows, @Nullable Errand done) {}

  /**
   * The comparison of all fields.
   *
   * @param next where the one that is under way goes on; null if none is
   * @param beganAt when that began, or else the last one
   * @param errand what it is for, or was for
   * @param isUrgent whether something waits for it, so that it is not paced
   */
  record AllFields(
      Pass.@Nullable Cursor next,
      long beganAt,
      Errand errand,
      long passes,
      long endedAt,
      boolean isUrgent) {}

  /**
   * The counts are of all passes.
   *
   * @param lastRepaired the latest, oldest first
   * @param problems by pass, what went wrong in it last
   */
  record Findings(
      long compared,
      long unchecked,
      long repaired,
      List<Check.Missed> lastRepaired,
      Map<String, String> problems) {
    /** Begins each problem that keeps a pass from going on. */
    static final String STUCK = "the comparison with the database is held up: ";

    static final int MOST_NAMED = 20;

    Findings after(Tally.News news) {
      List<Check.Missed> named = new ArrayList<>(lastRepaired);
      named.addAll(news.named());
      return new Findings(
          compared + news.compared(),
          unchecked + news.unchecked(),
          repaired + news.repaired(),
          named.subList(Math.max(0, named.size() - MOST_NAMED), named.size()),
          problems);
    }

    Findings withProblem(String pass, String problem) {
      Map<String, String> all = new TreeMap<>(problems);
      all.compute(pass, (_, _) -> problem.isEmpty() ? null : problem);
      return new Findings(compared, unchecked, repaired, lastRepaired, all);
    }

    boolean isStuck() {
      return problems.values().stream().anyMatch(problem -> problem.startsWith(STUCK));
    }

    /** Empty if there is none. */
    String problem() {
      return problems.values().stream().distinct().collect(Collectors.joining("; "));
    }
  }

  static Stored<Progress> of(Context context, String source, int group) {
    return new Stored<>(
        context.metadata(), "sources/comparison/" + source + "/" + group, Progress.class);
  }

  static Progress fresh(String scope, String covered) {
    long now = System.currentTimeMillis();
    return new Progress(
        scope,
        covered,
        new Ids(now, 0, null),
        new AllFields(null, 0, Errand.NONE, 0, now, false),
        new Findings(0, 0, 0, List.of(), Map.of()));
  }

  /**
   * No earlier pass counts under other settings, though it still says how late a takedown may be.
   */
  Progress under(String other) {
    return other.equals(scope)
        ? this
        : new Progress(
            other,
            covered,
            new Ids(ids.beganAt, ids.rows, null),
            new AllFields(
                null,
                fields.next == null ? fields.beganAt : 0,
                fields.next == null ? fields.errand : Errand.NONE,
                fields.passes,
                fields.endedAt,
                false),
            findings);
  }

  Progress with(Ids other) {
    return new Progress(scope, covered, other, fields, findings);
  }

  Progress with(AllFields other) {
    return new Progress(scope, covered, ids, other, findings);
  }

  Progress with(Findings other) {
    return new Progress(scope, covered, ids, fields, other);
  }
}
