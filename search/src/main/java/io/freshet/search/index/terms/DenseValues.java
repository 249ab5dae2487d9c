package io.freshet.search.index.terms;

import org.apache.lucene.index.NumericDocValues;

/** Doc values that can be read for any doc, so that iterating is only counting. */
public abstract class DenseValues extends NumericDocValues {
  private final int maxDoc;
  private int doc = -1;

  protected DenseValues(int maxDoc) {
    this.maxDoc = maxDoc;
  }

  /** Makes this the doc of {@link #longValue}, and returns whether it has a value. */
  protected abstract boolean load(int target);

  @Override
  public final boolean advanceExact(int target) {
    doc = target;
    return load(target);
  }

  @Override
  public final int docID() {
    return doc;
  }

  @Override
  public final int nextDoc() {
    return advance(doc + 1);
  }

  @Override
  public final int advance(int target) {
    for (doc = target; doc < maxDoc; doc++) {
      if (load(doc)) {
        return doc;
      }
    }
    doc = NO_MORE_DOCS;
    return doc;
  }

  @Override
  public final long cost() {
    return maxDoc;
  }
}
