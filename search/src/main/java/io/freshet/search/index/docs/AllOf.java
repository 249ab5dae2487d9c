package io.freshet.search.index.docs;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;

/** An intersection. Its smallest part comes first, and those that are not listed last. */
final class AllOf extends DocSet {
  private static final long[] NO_ROOM = {};

  private final List<DocSet> sets;
  private long[] common = NO_ROOM;
  private long[] scratch = NO_ROOM;

  AllOf(List<DocSet> sets) {
    this.sets = sets;
    DocSets.sort(sets, AllOf::orderOf);
  }

  private static double orderOf(DocSet set) {
    return set instanceof DocBits || set.isListed() ? set.size() : Double.POSITIVE_INFINITY;
  }

  @Override
  public long size() {
    return sets.getFirst().size();
  }

  @Override
  public boolean contains(int doc) {
    for (int i = 0; i < sets.size(); i++) {
      if (!sets.get(i).contains(doc)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int retain(int[] docs, int from, int to) {
    int end = to;
    for (int i = 0; i < sets.size() && end > from; i++) {
      end = sets.get(i).retain(docs, from, end);
    }
    return end;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    if (common.length == 0) {
      common = new long[WINDOW_LONGS];
      scratch = new long[WINDOW_LONGS];
    }
    Arrays.fill(common, -1);
    for (DocSet set : sets) {
      if (!set.keepIn(common, base, scratch)) {
        return false;
      }
    }
    or(window, common);
    return true;
  }

  @Override
  public boolean isListed() {
    return sets.getLast().isListed();
  }

  @Override
  public DocSet superset() {
    return isListed() ? this : DocSets.all(Lists.transform(sets, DocSet::superset));
  }

  @Override
  public DocSet subset() {
    return isListed() ? this : DocSets.all(Lists.transform(sets, DocSet::subset));
  }

  @Override
  public long walkCost() {
    return sets.getLast().walkCost();
  }

  @Override
  public List<DocSet> parts() {
    return sets;
  }
}
