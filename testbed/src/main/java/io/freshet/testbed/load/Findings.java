package io.freshet.testbed.load;

import static java.util.Objects.requireNonNull;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What the checks of a run have looked at, and what they found wrong. */
public final class Findings {
  /** A rule that a run's answers must keep. */
  public enum Check {
    /** No write is invalid or in conflict, and each is acknowledged in the end. */
    WRITES_ACCEPTED,
    VALUES_BELONG_TO_VERSIONS,
    READS_NEVER_GO_BACKWARDS,
    HITS_MATCH_THEIR_QUERY,
    PROBES_BECOME_SEARCHABLE,
    FINAL_STATE_IS_ACKNOWLEDGED,
    /** The load did not give up. */
    RUN_IS_FINISHED,
    /** What a scenario must show beyond the other checks. */
    SCENARIO;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * @param example one of the failures; empty if there were none
   */
  public record Tally(long checked, long failed, String example) {
    Tally plus(Tally other) {
      return new Tally(
          checked + other.checked,
          failed + other.failed,
          example.isEmpty() ? other.example : example);
    }
  }

  private final Map<Check, Tally> tallies = new ConcurrentHashMap<>();

  public void add(Check check, Tally tally) {
    tallies.merge(check, tally, Tally::plus);
  }

  public void pass(Check check, long count) {
    add(check, new Tally(count, 0, ""));
  }

  public void fail(Check check, String what) {
    add(check, new Tally(1, 1, what));
  }

  public void require(Check check, boolean holds, Supplier<String> otherwise) {
    if (holds) {
      pass(check, 1);
    } else {
      fail(check, otherwise.get());
    }
  }

  public SortedMap<Check, Tally> tallies() {
    return new TreeMap<>(tallies);
  }

  public Set<Check> failed() {
    return tallies.keySet().stream()
        .filter(check -> requireNonNull(tallies.get(check)).failed() > 0)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
