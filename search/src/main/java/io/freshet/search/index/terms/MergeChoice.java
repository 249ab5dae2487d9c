package io.freshet.search.index.terms;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Picks the segments to merge. A query pays for each segment and for each replaced doc, so both are
 * bounded; within those bounds as little as possible is rewritten.
 */
final class MergeChoice {
  private static final int MAX_SEGMENTS = 6;
  private static final int LEAST_MERGED = 3;
  private static final int MAX_IDLE_SEGMENTS = 2;
  private static final double LEAST_SHARE_WORTH_REWRITING_ALL = 0.2;
  private static final double MAX_REPLACED_SHARE = 0.4;

  /**
   * A segment that lost its docs this quickly will soon lose the rest, and whatever is rewritten of
   * it is written in vain. So it is left until it is nearly empty, or the whole index too wasteful.
   */
  private static final Duration YOUTH = Duration.ofSeconds(45);

  private static final double MAX_REPLACED_SHARE_IN_YOUTH = 0.7;

  private MergeChoice() {}

  /** Empty if no merge is due. */
  static List<Segment> among(List<Segment> segments, long nowNanos) {
    long docs = 0;
    long current = 0;
    for (Segment segment : segments) {
      docs += segment.maxDoc();
      current += segment.currentCount();
    }
    if (isWasteful(docs, current, MAX_REPLACED_SHARE_IN_YOUTH)) {
      return wasteful(segments.stream(), MAX_REPLACED_SHARE_IN_YOUTH);
    }
    if (isWasteful(docs, current, MAX_REPLACED_SHARE)) {
      List<Segment> old =
          wasteful(
              segments.stream().filter(segment -> segment.ageNanos(nowNanos) > YOUTH.toNanos()),
              MAX_REPLACED_SHARE);
      if (!old.isEmpty()) {
        return old;
      }
    }
    return segments.size() > MAX_SEGMENTS ? smallest(segments) : List.of();
  }

  /** With CPU to spare: everything, unless the largest segment is nearly everything already. */
  static List<Segment> whileIdle(List<Segment> largestFirst, long nowNanos) {
    if (largestFirst.size() <= MAX_IDLE_SEGMENTS) {
      return among(largestFirst, nowNanos);
    }
    List<Segment> rest = largestFirst.subList(1, largestFirst.size());
    long docs = rest.stream().mapToLong(Segment::currentCount).sum();
    return docs < LEAST_SHARE_WORTH_REWRITING_ALL * largestFirst.getFirst().currentCount()
        ? rest
        : largestFirst;
  }

  private static List<Segment> wasteful(Stream<Segment> segments, double share) {
    return segments.filter(s -> isWasteful(s.maxDoc(), s.currentCount(), share)).toList();
  }

  private static boolean isWasteful(long docs, long current, double share) {
    return docs - current > share * docs;
  }

  /** The few smallest, and each further one that is at most half of what is merged before it. */
  private static List<Segment> smallest(List<Segment> segments) {
    List<Segment> chosen = new ArrayList<>();
    long docs = 0;
    for (Segment next :
        segments.stream().sorted(Comparator.comparingInt(Segment::currentCount)).toList()) {
      if (chosen.size() >= LEAST_MERGED && 2L * next.currentCount() > docs) {
        break;
      }
      chosen.add(next);
      docs += next.currentCount();
    }
    return chosen;
  }
}
