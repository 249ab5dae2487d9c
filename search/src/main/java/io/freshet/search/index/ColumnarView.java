package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.records.StoredRecord;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermIndex;
import io.freshet.search.index.upkeep.OpenViews;
import io.freshet.search.vector.VectorIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A snapshot of the columns, with the segments that its locations point to. */
final class ColumnarView implements SearchView {
  final Snapshot snapshot;
  final FieldIndexes.View fields;
  private final Column.Reader hashes;

  private final AtomicInteger references = new AtomicInteger(1);
  private final long sequence;
  private final RecordStore records;
  private final VectorIndex.View vectors;
  private final OpenViews open;
  private final Consumer<RuntimeException> onDamage;
  private final Column.Reader locations;
  private final List<SegmentView> segments;
  private final int[] segmentIds;

  private final Map<Integer, SearchView> narrowed = new ConcurrentHashMap<>();
  private volatile @Nullable SearchView withHidden;

  ColumnarView(
      long sequence,
      Snapshot snapshot,
      RecordStore records,
      FieldIndexes.View fields,
      VectorIndex.View vectors,
      OpenViews open,
      Consumer<RuntimeException> onDamage) {
    this.sequence = sequence;
    this.snapshot = snapshot;
    this.records = records;
    this.fields = fields;
    this.vectors = vectors;
    this.open = open;
    this.onDamage = onDamage;
    hashes = records.hashes().at(snapshot);
    locations = fields.textLocations().at(snapshot);
    segments = fields.text();
    segmentIds = segments.stream().mapToInt(SegmentView::id).toArray();
    open.add();
  }

  private ColumnarView(ColumnarView whole, List<SegmentView> narrowed) {
    sequence = whole.sequence;
    snapshot = whole.snapshot;
    records = whole.records;
    fields = whole.fields;
    vectors = whole.vectors;
    open = whole.open;
    onDamage = whole.onDamage;
    hashes = whole.hashes;
    locations = whole.locations;
    segmentIds = whole.segmentIds;
    segments = narrowed;
  }

  @Override
  public SearchView upTo(int lastHash) {
    return narrowed.computeIfAbsent(
        lastHash,
        _ ->
            new ColumnarView(
                this,
                segments.stream()
                    .map(own -> fields.foreign().without(own, lastHash, hashes))
                    .toList()));
  }

  @Override
  public SearchView withHidden() {
    SearchView wider = withHidden;
    if (wider == null) {
      wider = new ColumnarView(this, segments.stream().map(SegmentView::withHidden).toList());
      withHidden = wider;
    }
    return wider;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  @Override
  public boolean tryRetain() {
    return open.admitSearch() && references.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void release() {
    if (references.decrementAndGet() == 0) {

      snapshot.release();
      open.remove();
    }
  }

  @Override
  public List<SegmentView> segments() {
    return segments;
  }

  @Override
  public ImmutableIntArray textFields() {
    return fields.textFields();
  }

  @Override
  public DocSet[] passing(ItemFilter filter, Runnable checkTime) {
    return filter.in(this, checkTime);
  }

  @Override
  public @Nullable KeywordReader keywords(FieldRef field) {
    KeywordIndex.View keywords = fields.keywords().get(field);
    return keywords == null ? null : new KeywordReader(this, field, keywords);
  }

  @Override
  public @Nullable StoredKeywords storedKeywords(FieldRef field) {
    KeywordIndex.View keywords = fields.keywords().get(field);
    return keywords == null ? null : new StoredKeywords(this, field, keywords);
  }

  @Override
  public void reportUnreadable(InternalError fault) {
    onDamage.accept(new IllegalStateException("a mapped file cannot be read", fault));
  }

  @Override
  public int ordinalLimit() {
    return snapshot.items();
  }

  @Override
  public Numbers numbers(FieldRef field) {
    NumberColumn column = fields.numbers().get(field);
    return column == null ? Numbers.NONE : column.at(snapshot);
  }

  @Override
  public @Nullable ChangedItems movedPoints(FieldRef field) {
    return fields.movedPoints().get(field);
  }

  @Override
  public Column.Reader hashes() {
    return hashes;
  }

  @Override
  public long place(int ordinal) {
    return placeAt(ordinal < snapshot.items() ? locations.get(ordinal) : 0);
  }

  @Override
  public long[] places(int[] ordinals) {
    long[] places = new long[ordinals.length];
    locations.get(ordinals, ordinals.length, places);
    for (int i = 0; i < places.length; i++) {
      places[i] = placeAt(places[i]);
    }
    return places;
  }

  private long placeAt(long location) {
    int leaf = Ints.indexOf(segmentIds, TermIndex.segmentOf(location));
    int doc = TermIndex.docOf(location);
    return leaf >= 0 && segments.get(leaf).docs().contains(doc)
        ? (long) leaf << Integer.SIZE | doc
        : -1;
  }

  Column hashColumn() {
    return records.hashes();
  }

  /** The item's ordinal, or -1 if the view has no record of it. */
  int ordinalOf(ItemId id) {
    return read(() -> records.find(id, snapshot));
  }

  @Override
  public @Nullable ItemRecord get(ItemId id) {
    return get(id, _ -> true);
  }

  @Override
  public @Nullable ItemRecord get(ItemId id, IntPredicate groups) {
    return request(id, groups).get();
  }

  @Override
  public Supplier<@Nullable ItemRecord> request(ItemId id, IntPredicate groups) {
    int ordinal = ordinalOf(id);
    if (ordinal < 0) {
      return () -> null;
    }
    StoredRecord stored = read(() -> records.request(ordinal, groups, snapshot));
    return () -> read(() -> stored.record(id, groups));
  }

  @Override
  public Supplier<Fields> requestValue(int ordinal, int group, int leastBytes) {
    if (leastBytes <= Cell.MAX_INLINE_BYTES) {
      return () -> requireNonNull(value(ordinal, group));
    }
    Supplier<Fields> value = read(() -> records.requestLarge(ordinal, group, snapshot));
    return () -> read(value);
  }

  @Override
  public ItemId id(int ordinal) {
    return read(() -> records.id(ordinal, snapshot));
  }

  @Override
  public long touchId(int ordinal) {
    return records.touchId(ordinal);
  }

  @Override
  public ItemRecord record(int ordinal) {
    return read(() -> records.at(ordinal, snapshot).record(id(ordinal), _ -> true));
  }

  @Override
  public @Nullable Fields value(int ordinal, int group) {
    return read(() -> records.at(ordinal, snapshot).value(group));
  }

  boolean awaits(int ordinal, int group, FirstPasses passes) {
    StoredRecord stored = records.at(ordinal, snapshot);
    return read(() -> passes.isAwaited(group, stored::cell, stored::value));
  }

  /** Tells the writer of damage that a query finds, so that the replica is rebuilt. */
  private <T extends @Nullable Object> T read(Supplier<T> fromRecords) {
    try {
      return fromRecords.get();
    } catch (UncheckedIOException damage) {
      onDamage.accept(damage);
      throw damage;
    } catch (InternalError fault) {
      reportUnreadable(fault);
      throw new UncheckedIOException(new IOException(fault));
    }
  }

  @Override
  public VectorIndex.View vectors() {
    return vectors;
  }

  @Override
  public long vectorSections(ItemFilter filter) {
    return filter.test(this) instanceof ColumnTest.AnyBit test && vectors.isDividedBy(test.masks())
        ? test.bits()
        : -1;
  }
}
