package io.freshet.search.index.docs;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;

/** The docs that are in at least so many of some sets. */
final class AtLeast extends DocSet {
  private final int least;
  private final List<DocSet> sets;

  /** At n, the window's docs that are in more than n of the sets so far. The last is scratch. */
  private long[][] inMoreThan = {};

  AtLeast(int least, List<DocSet> sets) {
    this.least = least;
    this.sets = sets;
  }

  @Override
  public long size() {
    return Math.min(Integer.MAX_VALUE, sets.stream().mapToLong(DocSet::size).sum() / least);
  }

  @Override
  public boolean contains(int doc) {
    int lacking = least;
    for (int i = 0; lacking > 0 && lacking <= sets.size() - i; i++) {
      lacking -= sets.get(i).contains(doc) ? 1 : 0;
    }
    return lacking == 0;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    if (inMoreThan.length == 0) {
      inMoreThan = new long[least + 1][WINDOW_LONGS];
    }
    for (long[] docs : inMoreThan) {
      Arrays.fill(docs, 0);
    }
    long[] next = inMoreThan[least];
    int added = 0;
    for (DocSet set : sets) {
      if (set.addTo(next, base)) {
        for (int n = Math.min(added++, least - 1); n > 0; n--) {
          for (int i = 0; i < WINDOW_LONGS; i++) {
            inMoreThan[n][i] |= inMoreThan[n - 1][i] & next[i];
          }
        }
        or(inMoreThan[0], next);
        Arrays.fill(next, 0);
      }
    }
    or(window, inMoreThan[least - 1]);
    return added >= least;
  }

  @Override
  public boolean isListed() {
    return sets.stream().allMatch(DocSet::isListed);
  }

  @Override
  public DocSet superset() {
    return isListed() ? this : DocSets.atLeast(least, Lists.transform(sets, DocSet::superset));
  }

  @Override
  public DocSet subset() {
    return isListed() ? this : DocSets.atLeast(least, Lists.transform(sets, DocSet::subset));
  }

  @Override
  public long walkCost() {
    return sets.stream().mapToLong(DocSet::walkCost).sum() / sets.size();
  }
}
