package io.freshet.server.jobs;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What the threads of one backup or restore have done and have to say, for whoever reports it. */
public final class Tally {
  /**
   * @param progress from 0 to 1
   */
  public record Reading(String step, long rows, double progress) {}

  private record Done(long rows, double share) {}

  private final Map<Integer, Done> pieces = new HashMap<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private final Map<String, String> waits = new TreeMap<>();
  private String step = "starting";

  public synchronized void enter(String next) {
    step = next;
  }

  /**
   * Replaces the count of one shard or part.
   *
   * @param share of the whole job
   */
  public synchronized void count(int piece, long rows, double share) {
    pieces.put(piece, new Done(rows, share));
  }

  public synchronized void countAgain() {
    pieces.clear();
  }

  /** A sentence for the operator, who is told it once. */
  public synchronized void note(String sentence) {
    notes.add(sentence);
  }

  /** Replaces what the job waits for, and why. */
  public synchronized void waitFor(Map<String, String> reasons) {
    waits.clear();
    waits.putAll(reasons);
  }

  public synchronized Reading read() {
    return new Reading(
        step,
        pieces.values().stream().mapToLong(Done::rows).sum(),
        Math.min(1, pieces.values().stream().mapToDouble(Done::share).sum()));
  }

  public synchronized List<String> notes() {
    return List.copyOf(notes);
  }

  public synchronized Map<String, String> waits() {
    return new TreeMap<>(waits);
  }
}
