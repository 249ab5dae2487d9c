package io.freshet.search.index.terms;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Picks the segments to merge. A query pays for each segment and for each replaced doc, so both are
 * bounded; within those bounds as little as possible is rewritten. A merge needs disk and page
 * cache for a second copy of what it writes, so a segment that is half of the largest is
 * <em>full</em>, and is rewritten only for its replaced docs.
 */
final class MergeChoice {
  private static final long MOST_BYTES = 1_000_000_000;

  /** The writer moves each doc to a merged segment, and changes wait meanwhile. */
  private static final int MOST_DOCS = 3_000_000;

  /** An index of more than so many largest segments has larger ones. */
  private static final int MOST_LARGEST_SEGMENTS = 8;

  private static final int MAX_SEGMENTS = 6;

  /** So many that are not full may always stay, however many are. */
  private static final int LEAST_OPEN_SEGMENTS = 5;

  /** In a load so many more may stay, so that most docs reach a full segment in one merge. */
  private static final int MORE_SEGMENTS_IN_A_LOAD = 10;

  private static final double MOST_REPLACED_SHARE_IN_A_LOAD = 0.05;

  private static final double SHARE_THAT_FILLS = 0.75;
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

  /**
   * A merge takes about 30 bytes of heap for each doc: its new place, and the old one that views
   * may still read. Several may run at once.
   */
  private static final int HEAP_BYTES_PER_DOC = 384;

  private static final int DOCS_ON_ANY_HEAP = 100_000;

  private final long mostBytes;
  private final int mostDocs;
  private final int full;
  private final int spare;

  /**
   * @param all the index's segments, also those that are being merged
   * @param fillsOverlays whether documents have lately come fast enough for that
   * @param heapBytes the shard's part of the heap
   */
  MergeChoice(List<Segment> all, boolean fillsOverlays, long heapBytes) {
    mostDocs = Math.clamp(heapBytes / HEAP_BYTES_PER_DOC, DOCS_ON_ANY_HEAP, MOST_DOCS);
    mostBytes = Math.max(MOST_BYTES, bytesOf(all) / MOST_LARGEST_SEGMENTS);
    full = all.size() - notFull(all).size();
    spare = fillsOverlays && areHardlyReplaced(all) ? MORE_SEGMENTS_IN_A_LOAD : 0;
  }

  private static boolean areHardlyReplaced(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::currentCount).sum()
        >= (1 - MOST_REPLACED_SHARE_IN_A_LOAD) * segments.stream().mapToLong(Segment::maxDoc).sum();
  }

  /** How many more segments than usual may stay for now. */
  int spareSegments() {
    return spare;
  }

  int fullSegments() {
    return full;
  }

  private List<Segment> notFull(List<Segment> segments) {
    return segments.stream()
        .filter(s -> s.currentBytes() <= mostBytes / 2 && s.currentCount() <= mostDocs / 2)
        .toList();
  }

  private static long bytesOf(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::currentBytes).sum();
  }

  /** Empty if no merge is due. */
  List<Segment> among(List<Segment> segments, long nowNanos) {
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
    List<Segment> open = notFull(segments);
    if (open.size() <= Math.max(LEAST_OPEN_SEGMENTS, MAX_SEGMENTS - full) + spare) {
      return List.of();
    }
    // Making a full segment at once spares rewriting large ones for each few small ones.
    boolean fillOne =
        bytesOf(open) >= SHARE_THAT_FILLS * mostBytes
            || open.stream().mapToLong(Segment::currentCount).sum() >= SHARE_THAT_FILLS * mostDocs;
    return fillOne ? open : smallest(open);
  }

  /** With CPU to spare: all that are not full, unless the largest is nearly all of them already. */
  List<Segment> whileIdle(List<Segment> bySize, long nowNanos) {
    List<Segment> largestFirst = notFull(bySize);
    if (largestFirst.size() <= MAX_IDLE_SEGMENTS) {
      return among(bySize, nowNanos);
    }
    List<Segment> rest = largestFirst.subList(1, largestFirst.size());
    long docs = rest.stream().mapToLong(Segment::currentCount).sum();
    return docs < LEAST_SHARE_WORTH_REWRITING_ALL * largestFirst.getFirst().currentCount()
        ? rest
        : largestFirst;
  }

  /** The terms are written twice, first to a scratch file, and may be nearly all of a segment. */
  static long diskFor(List<Segment> merged) {
    return 2 * bytesOf(merged);
  }

  /** Leaves out the largest until one segment can hold the rest, and the disk can. */
  List<Segment> fitting(List<Segment> chosen, long spareDiskBytes) {
    List<Segment> rest = new ArrayList<>(chosen);
    while (rest.stream().mapToLong(Segment::currentCount).sum() > mostDocs
        || (rest.size() > 1 && bytesOf(rest) > mostBytes)
        || (!rest.isEmpty() && diskFor(rest) > spareDiskBytes)) {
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
