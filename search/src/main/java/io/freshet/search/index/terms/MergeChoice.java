package io.freshet.search.index.terms;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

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
   * it is written in vain. So it is left until it is nearly empty.
   */
  private static final Duration YOUTH = Duration.ofSeconds(100);

  /**
   * A merge reads every term and posting of its sources, replaced or not. Past this share, it is
   * cheaper to index the few documents that are left again.
   */
  private static final double REPLACED_SHARE_OF_A_SPENT_SEGMENT = 0.86;

  private static final int MOST_DOCS_LEFT_IN_A_SPENT_SEGMENT = 20_000;

  private MergeChoice() {}

  /** Empty if no merge is due. */
  static List<Segment> among(List<Segment> segments, long nowNanos) {
    long docs = 0;
    long current = 0;
    for (Segment segment : segments) {
      docs += segment.maxDoc();
      current += segment.currentCount();
    }
    if (isWasteful(docs, current)) {
      List<Segment> old =
          segments.stream()
              .filter(s -> isWasteful(s.maxDoc(), s.currentCount()))
              .filter(s -> s.ageNanos(nowNanos) > YOUTH.toNanos())
              .toList();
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

  /** Leaves out the largest until one segment can hold the rest. */
  static List<Segment> fitting(List<Segment> chosen) {
    List<Segment> rest = new ArrayList<>(chosen);
    while (rest.stream().mapToLong(Segment::currentCount).sum() > Postings.MAX_DOCS) {
      rest.remove(Collections.max(rest, Comparator.comparingInt(Segment::currentCount)));
    }
    boolean gainsNothing =
        rest.size() == 1 && !isWasteful(rest.getFirst().maxDoc(), rest.getFirst().currentCount());
    return gainsNothing ? List.of() : rest;
  }

  static boolean isSpent(Segment segment) {
    return segment.currentCount() <= MOST_DOCS_LEFT_IN_A_SPENT_SEGMENT
        && segment.maxDoc() - segment.currentCount()
            > REPLACED_SHARE_OF_A_SPENT_SEGMENT * segment.maxDoc();
  }

  private static boolean isWasteful(long docs, long current) {
    return docs - current > MAX_REPLACED_SHARE * docs;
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
