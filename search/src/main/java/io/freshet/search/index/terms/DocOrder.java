package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.upkeep.PoliteThread;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Where a drain or a merge puts the docs that count. Each item belongs to a <em>section</em>, and
 * the docs of a section lie together, in the order that they had. A filter that passes only some
 * sections then skips the others' part of every list. No answer depends on the order.
 */
public final class DocOrder {
  public static final int SECTIONS = Long.SIZE;

  /** A smaller segment's lists are read whole in a microsecond or two. */
  private static final int LEAST_DOCS = 1024;

  private static final int DOC_BITS = Integer.numberOfTrailingZeros(Postings.MAX_DOCS);

  private final List<SegmentView> sources;
  private final Stretches stretches = new Stretches();

  /**
   * By source and doc: a section, followed by the new doc. One that is left out has the sign bit,
   * and the section of the doc before it, so that it does not break a stretch.
   */
  final int[][] moves;

  /** By new doc. */
  final int[] ordinals;

  private int placed;
  private boolean hasSections;

  /**
   * @param sectionOfItem is asked once for each ordinal
   */
  DocOrder(List<SegmentView> sources, IntUnaryOperator sectionOfItem) {
    this.sources = sources;
    ordinals = new int[sources.stream().mapToInt(source -> (int) source.docs().size()).sum()];
    moves = new int[sources.size()][];
    for (int source = 0; source < moves.length; source++) {
      findSections(source, ordinals.length < LEAST_DOCS ? _ -> 0 : sectionOfItem);
    }
    stretches.forEach(this::place);
  }

  private void findSections(int source, IntUnaryOperator sectionOfItem) {
    SegmentView segment = sources.get(source);
    int[] own = new int[segment.maxDoc()];
    for (int doc = 0, section = 0; doc < own.length; doc++) {
      if (doc % DocSet.WINDOW == 0) {
        PoliteThread.giveWay();
      }
      boolean counts = segment.docs().contains(doc);
      section = counts ? sectionOfItem.applyAsInt(segment.ordinals()[doc]) : section;
      hasSections |= section != 0;
      own[doc] = section << DOC_BITS | (counts ? 0 : Integer.MIN_VALUE);
    }
    moves[source] = own;
    addStretches(own, source, 0, own.length, stretches);
  }

  /** Adds the moves in [from, to), cut wherever the section changes. */
  static void addStretches(int[] moves, int source, int from, int to, Stretches into) {
    for (int start = from, end = from; start < to; start = end) {
      int section = sectionOf(moves[start]);
      while (end < to && sectionOf(moves[end]) == section) {
        end++;
      }
      into.add(section, source, start, end);
    }
  }

  private void place(int source, int from, int to) {
    int[] owners = sources.get(source).ordinals();
    for (int doc = from; doc < to; doc++) {
      if (moves[source][doc] >= 0) {
        ordinals[placed] = owners[doc];
        moves[source][doc] |= placed++;
      }
    }
  }

  /** Whether any doc is in another section than the first. */
  boolean hasSections() {
    return hasSections;
  }

  static int sectionOf(int move) {
    return (move >>> DOC_BITS) & (SECTIONS - 1);
  }

  static int newDocOf(int move) {
    return move & (Postings.MAX_DOCS - 1);
  }

  /** Each with the docs that are written. */
  public List<SegmentView> sources() {
    return sources;
  }

  /** The sources' docs in their new order, with those that are left out among them. */
  Stretches stretches() {
    return stretches;
  }

  public int size() {
    return ordinals.length;
  }
}
