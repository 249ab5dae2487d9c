package io.freshet.search.index.docs;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A union. */
final class AnyOf extends DocSet {
  private final List<DocSet> sets;

  AnyOf(List<DocSet> sets) {
    this.sets = sets;
    sets.sort(Comparator.comparingLong(set -> set.isListed() ? -set.size() : 1));
  }

  @Override
  public long size() {
    long size = 0;
    for (DocSet set : sets) {
      size += set.size();
    }
    return Math.min(size, Integer.MAX_VALUE);
  }

  @Override
  public boolean contains(int doc) {
    for (int i = 0; i < sets.size(); i++) {
      if (sets.get(i).contains(doc)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    boolean added = false;
    for (int i = 0; i < sets.size(); i++) {
      added |= sets.get(i).addTo(window, base);
    }
    return added;
  }

  @Override
  public int @Nullable [] sizesByWindow() {
    int[] sums = {};
    for (DocSet set : sets) {
      int[] sizes = set.sizesByWindow();
      if (sizes == null) {
        return null;
      }
      sums = sums.length < sizes.length ? Arrays.copyOf(sums, sizes.length) : sums;
      for (int i = 0; i < sizes.length; i++) {
        sums[i] = Math.min(WINDOW, sums[i] + sizes[i]);
      }
    }
    return sums;
  }

  @Override
  public boolean includes(DocSet other) {
    for (DocSet set : sets) {
      if (set.includes(other)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public DocSet forWalking() {
    return DocSets.any(Lists.transform(sets, DocSet::forWalking));
  }

  @Override
  public boolean isListed() {
    return sets.getLast().isListed();
  }

  @Override
  public DocSet superset() {
    return isListed() ? this : DocSets.any(Lists.transform(sets, DocSet::superset));
  }

  @Override
  public DocSet subset() {
    return isListed() ? this : DocSets.any(Lists.transform(sets, DocSet::subset));
  }

  @Override
  public long walkCost() {
    long cost = 0;
    for (DocSet set : sets) {
      cost += set.walkCost();
    }
    return cost / sets.size();
  }
}
