package io.freshet.search.index;

import io.freshet.search.index.terms.DenseValues;
import io.freshet.search.index.terms.SegmentView;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A text segment in one view, with the view's visibility and numbers. */
final class ItemLeaf extends FilterLeafReader {
  final ColumnarView view;
  final int[] ordinals;

  /** Its place among the view's leaves. */
  final int index;

  private final FixedBitSet visible;
  private final int visibleCount;

  ItemLeaf(ColumnarView view, SegmentView segment, int index) {
    super(segment.postings());
    this.view = view;
    ordinals = segment.ordinals();
    this.index = index;
    visible = segment.docs();
    visibleCount = visible.cardinality();
  }

  @Override
  public Bits getLiveDocs() {
    return visible;
  }

  @Override
  public int numDocs() {
    return visibleCount;
  }

  @Override
  public FieldInfos getFieldInfos() {
    return view.fields.infos();
  }

  @Override
  public @Nullable NumericDocValues getNumericDocValues(String field) {
    NumberColumn column = view.fields.numbers().get(field);
    if (column != null) {
      return numbers(column.at(view.snapshot));
    }
    return switch (field) {
      case IndexFields.ID_HASH -> hashes();
      case IndexFields.ORDINAL ->
          new EveryDoc() {
            @Override
            public long longValue() {
              return ordinals[docID()];
            }
          };
      default -> null;
    };
  }

  private abstract class EveryDoc extends DenseValues {
    EveryDoc() {
      super(maxDoc());
    }

    @Override
    protected boolean load(int target) {
      return true;
    }
  }

  private NumericDocValues hashes() {
    return new EveryDoc() {
      @Override
      public long longValue() {
        return view.hashes.get(ordinals[docID()]);
      }

      @Override
      public void longValues(int size, int[] docs, int from, long[] values, int to, long missing) {
        view.hashes.get(ordinalsOf(docs, from, size), values, to);
      }
    };
  }

  int[] ordinalsOf(int[] docs, int from, int size) {
    int[] found = new int[size];
    for (int i = 0; i < size; i++) {
      found[i] = ordinals[docs[from + i]];
    }
    return found;
  }

  private NumericDocValues numbers(NumberColumn.Reader column) {
    return new DenseValues(maxDoc()) {
      private long value;

      @Override
      protected boolean load(int target) {
        value = column.get(ordinals[target]);
        return column.isValue(ordinals[target], value);
      }

      @Override
      public long longValue() {
        return value;
      }

      @Override
      public void longValues(int size, int[] docs, int from, long[] values, int to, long missing) {
        column.get(ordinalsOf(docs, from, size), values, to, missing);
      }
    };
  }

  // Numbers change from view to view while the segment stays, so nothing may be cached by segment.
  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  /** The segment is shared with other views. */
  @Override
  protected void doClose() {}
}
