package io.freshet.search.index.docs;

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
