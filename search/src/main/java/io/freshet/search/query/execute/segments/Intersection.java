package io.freshet.search.query.execute.segments;

import static io.freshet.search.index.docs.DocSet.WINDOW;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.docs.Spread;
import io.freshet.search.index.terms.ListPostings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sets that a segment's matches must be in, and how many matches each window can have at most.
 * A segment's docs are ordered by a keyword, so a filter on that leaves most windows empty. Items
 * whose keyword has changed since leave a few strays in some.
 */
public final class Intersection {
  static final int MOST_STRAYS = Spread.MOST_STRAYS;

  /** Passing over so many bits costs as much as passing over one entry of a list. */
  private static final int BITS_PER_ENTRY = 200;

  /** The smallest first. */
  public final List<DocSet> listed;

  /** The tests that cost much for each doc. */
  final DocSet costly;

  final int maxDoc;

  /** By window. */
  final int[] most;

  /** As {@link #stretchesWithMoreThan} none. */
  private final int[] stretches;

  private boolean hasStrays;

  /** The set that leaves the fewest windows with more than strays, and their share of all. */
  private @Nullable DocSet narrowest;

  private double openShare = 1;

  public Intersection(Segment segment, DocSet docs) {
    maxDoc = segment.maxDoc();
    listed = docs.superset().parts();
    costly = docs.isListed() ? DocSets.EVERY : unlisted(docs);
    most = new int[Math.ceilDiv(maxDoc, WINDOW)];

    Arrays.fill(most, WINDOW);
    for (int i = 0; i < listed.size() && most.length > 1; i++) {
      int[] sizes = listed.get(i).sizesByWindow();
      if (sizes != null) {
        narrowBy(listed.get(i), sizes);
      }
    }
    stretches = findStretches(0);
  }

  /** The same with one more set. */
  @SuppressWarnings("ReferenceEquality")
  public Intersection within(Segment segment, DocSet more) {
    if (more == DocSets.EVERY) {
      return this;
    }
    List<DocSet> sets = new ArrayList<>(listed);
    sets.add(costly);
    sets.add(more);
    return new Intersection(segment, DocSets.all(sets));
  }

  private static DocSet unlisted(DocSet docs) {
    List<DocSet> parts = new ArrayList<>(docs.parts());
    parts.removeIf(DocSet::isListed);
    return DocSets.all(parts);
  }

  private void narrowBy(DocSet set, int[] sizes) {
    int open = 0;
    int known = Math.min(sizes.length, most.length);
    for (int window = 0; window < known; window++) {
      open += (MOST_STRAYS - sizes[window]) >>> (Integer.SIZE - 1);
      most[window] = Math.min(most[window], sizes[window]);
    }
    Arrays.fill(most, known, most.length, 0);
    if (Math.max(1, open) < openShare * most.length) {
      narrowest = set;
      openShare = (double) Math.max(1, open) / most.length;
    }
  }

  /** The runs of windows that can have more matches, each as its first doc and the one after it. */
  public int[] stretchesWithMoreThan(int matches) {
    return matches == 0 || !hasStrays ? stretches : findStretches(matches);
  }

  private int[] findStretches(int strays) {
    int[] edges = {};
    for (int first = 0, end = 0; first < most.length; first = ++end) {
      for (; end < most.length && most[end] > strays; end++) {
        hasStrays |= most[end] <= MOST_STRAYS;
      }
      if (end > first) {
        edges = Arrays.copyOf(edges, edges.length + 2);
        edges[edges.length - 2] = first * WINDOW;
        edges[edges.length - 1] = end * WINDOW;
      }
    }
    return edges;
  }

  boolean hasStrays() {
    return hasStrays;
  }

  /** The set that has only strays in a window. */
  DocSet fewestIn(int window) {
    for (DocSet set : listed) {
      int[] sizes = set.sizesByWindow();
      if (sizes != null && sizes[window] == most[window]) {
        return set;
      }
    }
    throw new IllegalArgumentException("window " + window + " has no strays");
  }

  /** The share of the windows that must be read. */
  public double openShare() {
    return openShare;
  }

  /** The share of those windows' docs that are in one of the sets. */
  @SuppressWarnings("ReferenceEquality")
  double density(DocSet set) {
    return Math.min(1, set.size() / (set == narrowest ? openShare * maxDoc : maxDoc));
  }

  /** About how many docs match, if the sets are independent and no costly test rules any out. */
  public double estimate() {
    double docs = openShare * maxDoc;
    for (DocSet set : listed) {
      docs *= density(set);
    }
    return docs;
  }

  /** About what finding them costs, in entries of a list. */
  public double cost() {
    return openShare
        * (listed.getFirst() instanceof ListPostings lead
            ? lead.size()
            : (double) listed.size() * maxDoc / BITS_PER_ENTRY);
  }
}
