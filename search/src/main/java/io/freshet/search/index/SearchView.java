package io.freshet.search.index;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.FieldRef;
import io.freshet.search.IndexView;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.vector.VectorIndex;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a view offers to queries. Every view that this package opens is one.
 *
 * <p>An item has an <em>ordinal</em>: a small number, counted from 0, that it keeps until it is
 * deleted. No other item gets it while a view that had the first is open. A visible item also has a
 * <em>place</em>, which holds for this view only: one of the {@link #segments}, and a doc in it.
 */
public interface SearchView extends IndexView {
  /** The items' text. The docs that count are exactly the visible items. */
  List<SegmentView> segments();

  /** The keys of the text fields that it knows. */
  ImmutableIntArray textFields();

  /**
   * This view as if the items with a higher unsigned hash were hidden. It takes no reference, and
   * lasts as long as this one.
   */
  SearchView upTo(int lastHash);

  /**
   * This view as if the hidden items that exist were visible. It lasts as {@link #upTo} does, which
   * must come second.
   */
  SearchView withHidden();

  /**
   * The docs of each segment that pass a filter, for one thread.
   *
   * @param checkTime is run now and then, and may throw
   */
  DocSet[] passing(ItemFilter filter, Runnable checkTime);

  /** For sorting and facets; null for a field that is newer than the view. */
  @Nullable KeywordReader keywords(FieldRef field);

  /** The same field without a table. Null where {@link #keywords} is. */
  @Nullable StoredKeywords storedKeywords(FieldRef field);

  /** Has the replica rebuilt, because a read of one of its mapped files failed. */
  void reportUnreadable(InternalError fault);

  /** Every ordinal is below this. */
  int ordinalLimit();

  /** A number field of any items, visible or not. */
  Numbers numbers(FieldRef field);

  /** For a field of points; null if it is newer than the view. */
  @Nullable ChangedItems movedPoints(FieldRef field);

  /** Each item's {@link ItemId#hash}, unsigned, by which ids order. */
  Column.Reader hashes();

  /** The item's place, or -1 if it is not visible in this view. Places rise with their docs. */
  long place(int ordinal);

  /** The same for many items below the {@link #ordinalLimit}, whose cache misses then overlap. */
  long[] places(int[] ordinals);

  static int leafAt(long place) {
    return (int) (place >>> Integer.SIZE);
  }

  static int docAt(long place) {
    return (int) place;
  }

  /** How many items are visible. */
  default long size() {
    return segments().stream().mapToLong(segment -> segment.docs().size()).sum();
  }

  /** As {@link #get(ItemId)}, but the other groups' large values are left out. */
  @Nullable ItemRecord get(ItemId id, IntPredicate groups);

  /** The id of a visible item. */
  ItemId id(int ordinal);

  /** As {@link Column#touch}, for {@link #id}. */
  long touchId(int ordinal);

  /** The record of a visible item, with every value. */
  ItemRecord record(int ordinal);

  /** One group's value of a visible item. It is cheaper than the whole record. */
  @Nullable Fields value(int ordinal, int group);

  /**
   * Has the disk start to read a {@link #value}, so that several cost one wait.
   *
   * @param leastBytes the item is known to have a value of this size or more
   */
  Supplier<Fields> requestValue(int ordinal, int group, int leastBytes);

  /** The same for {@link #get(ItemId, IntPredicate)}. */
  Supplier<@Nullable ItemRecord> request(ItemId id, IntPredicate groups);

  /** The vector index, as it was when this view was opened. */
  VectorIndex.View vectors();

  /** As bits, the sections of the {@link #vectors} in which an item may pass a filter. */
  long vectorSections(ItemFilter filter);
}
