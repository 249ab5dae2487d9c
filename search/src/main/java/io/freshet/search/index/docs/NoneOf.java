package io.freshet.search.index.docs;

import java.util.Arrays;

/** The docs that another set lacks. */
final class NoneOf extends DocSet {
  private final DocSet others;

  NoneOf(DocSet others) {
    this.others = others;
  }

  @Override
  public long size() {
    return Integer.MAX_VALUE;
  }

  @Override
  public boolean contains(int doc) {
    return !others.contains(doc);
  }

  @Override
  public int retain(int[] docs, int from, int to) {
    int[] lacking = Arrays.copyOfRange(docs, from, to + 1);
    lacking[others.retain(lacking, 0, to - from)] = -1;
    int kept = from;
    for (int i = from, next = 0; i < to; i++) {
      int doc = docs[i];
      int isLacking = doc == lacking[next] ? 1 : 0;
      docs[kept] = doc;
      kept += 1 - isLacking;
      next += isLacking;
    }
    return kept;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    long[] lacking = new long[WINDOW_LONGS];
    others.addTo(lacking, base);
    for (int i = 0; i < WINDOW_LONGS; i++) {
      window[i] |= ~lacking[i];
    }
    return true;
  }

  @Override
  public boolean isListed() {
    return others.isListed();
  }

  @Override
  public long walkCost() {
    return others.walkCost();
  }
}
