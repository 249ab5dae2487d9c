package io.freshet.search.index;

import static com.google.common.base.Verify.verify;

import com.google.common.base.Suppliers;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.FieldRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiDocValues;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One point-in-time reader of a {@link WholeRecordIndex}. */
final class WholeRecordView implements SearchView {
  private static final Logger LOG = LoggerFactory.getLogger(WholeRecordView.class);

  private final AtomicInteger references = new AtomicInteger(1);
  private final long sequence;
  private final DirectoryReader all;
  private final IndexReader visible;
  private final Supplier<int[]> docsByOrdinal =
      Suppliers.memoize(() -> unchecked(this::mapOrdinals));
  private final VectorIndex.View vectors;
  private final Executor background;

  WholeRecordView(long sequence, DirectoryReader all, VectorIndex.View vectors, Executor background)
      throws IOException {
    this.sequence = sequence;
    this.all = all;
    this.vectors = vectors;
    this.background = background;
    IndexReader[] leaves = new IndexReader[all.leaves().size()];
    for (LeafReaderContext leaf : all.leaves()) {
      leaves[leaf.ord] = new VisibleLeaf(leaf.reader());
    }
    visible = new MultiReader(leaves);

    all.incRef();
  }

  @Override
  public long sequence() {
    return sequence;
  }

  @Override
  public @Nullable ItemRecord get(ItemId id) {
    return unchecked(() -> Optional.ofNullable(RecordDocument.find(all, id)))
        .map(RecordDocument::record)
        .orElse(null);
  }

  @Override
  public boolean tryRetain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void release() {
    if (references.decrementAndGet() == 0) {
      vectors.release();
      try {
        background.execute(this::closeReader);
      } catch (java.util.concurrent.RejectedExecutionException stopped) {
        closeReader();
      }
    }
  }

  private void closeReader() {
    try {
      all.decRef();
    } catch (IOException e) {
      LOG.warn("cannot close the view at {}", sequence, e);
    }
  }

  @Override
  public IndexReader reader() {
    return visible;
  }

  @Override
  public Query idIn(Collection<ItemId> ids) {
    return new TermInSetQuery(
        RecordDocument.ID, ids.stream().map(id -> new BytesRef(id.utf8())).toList());
  }

  @Override
  public Query keywordIn(FieldRef field, Collection<String> values) {
    return KeywordField.newSetQuery(
        IndexFields.name(field), values.stream().map(BytesRef::new).toList());
  }

  @Override
  public Query keywordRange(FieldRef field, @Nullable Bound lower, @Nullable Bound upper) {
    return TermRangeQuery.newStringRange(
        IndexFields.name(field),
        lower == null ? null : lower.value(),
        upper == null ? null : upper.value(),
        lower == null || lower.inclusive(),
        upper == null || upper.inclusive());
  }

  @Override
  public Query numberRange(FieldRef field, long min, long max) {
    String name = IndexFields.name(field);
    return new IndexOrDocValuesQuery(
        LongPoint.newRangeQuery(name, min, max),
        NumericDocValuesField.newSlowRangeQuery(name, min, max));
  }

  @Override
  public KeywordValues keywords(LeafReaderContext leaf, FieldRef field) throws IOException {
    SortedSetDocValues values = DocValues.getSortedSet(leaf.reader(), IndexFields.name(field));
    return doc -> {
      List<String> keywords = new ArrayList<>();
      for (int left = values.advanceExact(doc) ? values.docValueCount() : 0; left > 0; left--) {
        keywords.add(values.lookupOrd(values.nextOrd()).utf8ToString());
      }
      return keywords;
    };
  }

  @Override
  public int ordinal(int doc) {
    return unchecked(() -> {
      NumericDocValues ordinals = MultiDocValues.getNumericValues(all, IndexFields.ORDINAL);
      verify(ordinals.advanceExact(doc));
      return (int) ordinals.longValue();
    });
  }

  @Override
  public int doc(int ordinal) {
    int[] docs = docsByOrdinal.get();
    return ordinal < docs.length ? docs[ordinal] - 1 : -1;
  }

  /** Each visible item's doc plus one. */
  private int[] mapOrdinals() throws IOException {
    int[] docs = new int[all.numDocs()];
    for (LeafReaderContext leaf : visible.leaves()) {
      NumericDocValues ordinals = DocValues.getNumeric(leaf.reader(), IndexFields.ORDINAL);
      Bits live = leaf.reader().getLiveDocs();
      for (int doc = 0; doc < leaf.reader().maxDoc(); doc++) {
        if (live.get(doc) && ordinals.advanceExact(doc)) {
          docs[(int) ordinals.longValue()] = leaf.docBase + doc + 1;
        }
      }
    }
    return docs;
  }

  @Override
  public ItemId id(int ordinal) {
    return record(ordinal).id();
  }

  @Override
  public ItemRecord record(int ordinal) {
    return unchecked(() ->
            RecordDocument.read(
                all, RecordDocument.findDoc(all, RecordDocument.ordinalTerm(ordinal))))
        .record();
  }

  @Override
  public @Nullable Fields value(int ordinal, int group) {
    return record(ordinal).row().cell(group).fields();
  }

  @Override
  public VectorIndex.View vectors() {
    return vectors;
  }

  private static <T> T unchecked(IOSupplier<T> read) {
    try {
      return read.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
