package io.freshet.search.index;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.FieldRef;
import io.freshet.search.IndexView;
import io.freshet.search.vector.VectorIndex;
import java.io.IOException;
import java.util.Collection;
import java.util.function.IntPredicate;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * What a view offers to queries. Every view that this package opens is one.
 *
 * <p>An item has an <em>ordinal</em>: a small number, counted from 0, that it keeps until it is
 * deleted. No other item gets it while a view that had the first is open. It also has a Lucene doc
 * id, which holds for this view only.
 *
 * <p>The filters give a constant score, and match no field that is absent, pending or not indexed.
 * They are not tied to this view, so one may run over a {@code MultiReader} of several views. Their
 * loops obey the searcher's timeout.
 */
public interface SearchView extends IndexView {
  /**
   * The shard as Lucene sees it, with the fields that {@link IndexFields} describes. Its live docs
   * are exactly the visible items. The view owns it. Search it without a query cache.
   */
  IndexReader reader();

  /**
   * This view as if the items with a higher unsigned hash were hidden. It takes no reference, and
   * lasts as long as this one.
   */
  SearchView upTo(int lastHash);

  /** The items with these ids. */
  Query idIn(Collection<ItemId> ids);

  /** Items that hold any of these values in a keyword field. */
  Query keywordIn(FieldRef field, Collection<String> values);

  /**
   * Items that hold a keyword between two bounds, in UTF-8 order. A null bound is open, so two of
   * them ask whether the field has any value.
   */
  Query keywordRange(FieldRef field, @Nullable Bound lower, @Nullable Bound upper);

  /** One end of a range of keywords. */
  record Bound(String value, boolean inclusive) {}

  /** Items whose number, as {@link IndexFields#toLong} gives it, is from min to max inclusive. */
  Query numberRange(FieldRef field, long min, long max);

  /** Items that wait for this group's value, so that nothing is known of its fields. */
  Query pending(int group);

  /** For sorting and facets; null for a field that is newer than the view. */
  @Nullable KeywordReader keywords(FieldRef field) throws IOException;

  /** The ordinal of a doc of {@link #reader}. */
  int ordinal(int doc);

  /** The ordinals of the first docs, which are those of one leaf of {@link #reader}. */
  int[] ordinals(LeafReaderContext leaf, int[] docs, int count);

  /** Every ordinal is below this. */
  int ordinalLimit();

  /** Reads a number field, or {@link IndexFields#ID_HASH}, of any items, visible or not. */
  void numbers(String field, int[] ordinals, long[] values, long missing);

  /** The item's doc in {@link #reader}, or -1 if it is not visible in this view. */
  int doc(int ordinal);

  /** As {@link #get(ItemId)}, but the other groups' large values are left out. */
  @Nullable ItemRecord get(ItemId id, IntPredicate groups);

  /** The id of a visible item. */
  ItemId id(int ordinal);

  /** The record of a visible item, with every value. */
  ItemRecord record(int ordinal);

  /** One group's value of a visible item. It is cheaper than the whole record. */
  @Nullable Fields value(int ordinal, int group);

  /** The vector index, as it was when this view was opened. */
  VectorIndex.View vectors();
}
