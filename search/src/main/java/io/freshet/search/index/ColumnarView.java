package io.freshet.search.index;

import com.google.common.base.Suppliers;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermIndex;
import io.freshet.search.vector.VectorIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** A snapshot of the columns, with the segments that its locations point to. */
final class ColumnarView implements SearchView {
  final Snapshot snapshot;
  final FieldIndexes.View fields;
  final Column.Reader hashes;
  final FilterCache filters;

  private final AtomicInteger references = new AtomicInteger(1);
  private final long sequence;
  private final RecordStore records;
  private final VectorIndex.View vectors;
  private final Consumer<RuntimeException> onDamage;
  private final Column.Reader locations;
  private final SegmentView[] segments;
  private final int[] docBases;

  private final Map<Integer, SearchView> narrowed = new ConcurrentHashMap<>();

  /** Made on demand, since no query asks for most views. */
  private final Supplier<IndexReader> reader = Suppliers.memoize(this::openReader);

  ColumnarView(
      long sequence,
      Snapshot snapshot,
      RecordStore records,
      FieldIndexes.View fields,
      VectorIndex.View vectors,
      Consumer<RuntimeException> onDamage) {
    this.sequence = sequence;
    this.snapshot = snapshot;
    this.records = records;
    this.fields = fields;
    this.filters = fields.filters();
    this.vectors = vectors;
    this.onDamage = onDamage;
    hashes = records.hashes().at(snapshot);
    locations = fields.textLocations().at(snapshot);
    segments = fields.text().toArray(SegmentView[]::new);
    docBases = new int[segments.length];
    for (int i = 1; i < segments.length; i++) {
      docBases[i] = docBases[i - 1] + segments[i - 1].maxDoc();
    }
  }

  private ColumnarView(ColumnarView whole, SegmentView[] narrowed) {
    sequence = whole.sequence;
    snapshot = whole.snapshot;
    records = whole.records;
    fields = whole.fields;
    filters = whole.filters;
    vectors = whole.vectors;
    onDamage = whole.onDamage;
    hashes = whole.hashes;
    locations = whole.locations;
    docBases = whole.docBases;
    segments = narrowed;
  }

  @Override
  public SearchView upTo(int lastHash) {
    return narrowed.computeIfAbsent(
        lastHash,
        _ -> {
          SegmentView[] own = new SegmentView[segments.length];
          Arrays.setAll(own, leaf -> filters.foreign.without(segments[leaf], lastHash, hashes));
          return new ColumnarView(this, own);
        });
  }

  @Override
  public long sequence() {
    return sequence;
  }

  @Override
  public boolean tryRetain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void release() {
    if (references.decrementAndGet() == 0) {

      snapshot.release();
    }
  }

  @Override
  public IndexReader reader() {
    return reader.get();
  }

  private IndexReader openReader() {
    ItemLeaf[] leaves = new ItemLeaf[segments.length];
    Arrays.setAll(leaves, i -> new ItemLeaf(this, segments[i], i));
    try {
      // It is never closed: the segments' files go when the last snapshot that knows them does.
      return new MultiReader(leaves);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Query idIn(Collection<ItemId> ids) {
    return new IdFilter(ids);
  }

  @Override
  public Query keywordIn(FieldRef field, Collection<String> values) {
    return new KeywordFilter(field, new KeywordFilter.AnyOf(Set.copyOf(values)));
  }

  @Override
  public Query keywordRange(FieldRef field, @Nullable Bound lower, @Nullable Bound upper) {
    return new KeywordFilter(field, new KeywordFilter.Between(lower, upper));
  }

  @Override
  public Query numberRange(FieldRef field, long min, long max) {
    return new NumberFilter(IndexFields.name(field), min, max);
  }

  @Override
  public Query pending(int group) {
    return new PendingFilter(group);
  }

  @Override
  public @Nullable KeywordReader keywords(FieldRef field) throws IOException {
    KeywordIndex.View keywords = fields.keywords().get(field);
    return keywords == null ? null : new KeywordReader(this, field, keywords);
  }

  @Override
  public int ordinal(int doc) {
    int leaf = ReaderUtil.subIndex(doc, docBases);
    return segments[leaf].ordinals()[doc - docBases[leaf]];
  }

  @Override
  public int[] ordinals(LeafReaderContext leaf, int[] docs, int count) {
    return ((ItemLeaf) leaf.reader()).ordinalsOf(docs, 0, count);
  }

  @Override
  public int ordinalLimit() {
    return snapshot.items();
  }

  @Override
  public void numbers(String field, int[] ordinals, long[] values, long missing) {
    NumberColumn column = fields.numbers().get(field);
    if (column != null) {
      column.at(snapshot).get(ordinals, values, 0, missing);
    } else if (field.equals(IndexFields.ID_HASH)) {
      hashes.get(ordinals, values, 0);
    } else {
      Arrays.fill(values, 0, ordinals.length, missing);
    }
  }

  @Override
  public int doc(int ordinal) {
    long location = ordinal < snapshot.items() ? locations.get(ordinal) : 0;
    int leaf = leafOf(location);
    int doc = TermIndex.docOf(location);
    return leaf >= 0 && segments[leaf].docs().get(doc) ? docBases[leaf] + doc : -1;
  }

  /** Takes an item's leaf, and its doc in that leaf. */
  interface Place {
    void accept(int leaf, int doc);
  }

  /** Gives the place of an item's document, visible or not, if it has one. */
  void locate(int ordinal, Place place) {
    long location = locations.get(ordinal);
    int leaf = leafOf(location);
    if (leaf >= 0) {
      place.accept(leaf, TermIndex.docOf(location));
    }
  }

  private int leafOf(long location) {
    for (int leaf = 0; leaf < segments.length; leaf++) {
      if (segments[leaf].id() == TermIndex.segmentOf(location)) {
        return leaf;
      }
    }
    return -1;
  }

  /** The item's ordinal, or -1 if the view has no record of it. */
  int ordinalOf(ItemId id) {
    return read(() -> {
      RecordStore.Head head = records.find(id, snapshot);
      return head == null ? -1 : head.ordinal();
    });
  }

  @Override
  public @Nullable ItemRecord get(ItemId id) {
    return get(id, _ -> true);
  }

  @Override
  public @Nullable ItemRecord get(ItemId id, IntPredicate groups) {
    return read(() -> {
      RecordStore.Head head = records.find(id, snapshot);
      return head == null ? null : records.complete(head, groups, snapshot);
    });
  }

  @Override
  public ItemId id(int ordinal) {
    return read(() -> records.head(ordinal, snapshot).record().id());
  }

  @Override
  public ItemRecord record(int ordinal) {
    return read(() -> records.complete(records.head(ordinal, snapshot), _ -> true, snapshot));
  }

  @Override
  public @Nullable Fields value(int ordinal, int group) {
    return read(() -> records.value(ordinal, group, snapshot));
  }

  /** Tells the writer of damage that a query finds, so that the replica is rebuilt. */
  private <T extends @Nullable Object> T read(Supplier<T> fromRecords) {
    try {
      return fromRecords.get();
    } catch (UncheckedIOException damage) {
      onDamage.accept(damage);
      throw damage;
    }
  }

  @Override
  public VectorIndex.View vectors() {
    return vectors;
  }
}
