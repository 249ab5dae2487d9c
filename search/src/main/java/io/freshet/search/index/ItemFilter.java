package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.SegmentView;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * A filter on values that are kept by ordinal, outside the segments that a query walks. It accepts
 * the items that it lists, and those that pass its test. None matches a field that is absent,
 * pending or not indexed.
 */
public abstract class ItemFilter {
  /** One end of a range of keywords. */
  public record Bound(String value, boolean inclusive) {}

  private boolean isWorthKeeping = true;

  ItemFilter() {}

  public static ItemFilter idIn(Collection<ItemId> ids) {
    return new IdFilter(ids);
  }

  /** Items that hold any of these values in a keyword field. */
  public static ItemFilter keywordIn(FieldRef field, Collection<String> values) {
    return new KeywordFilter(field, new KeywordFilter.AnyOf(Set.copyOf(values)));
  }

  /**
   * Items that hold a keyword between two bounds, in UTF-8 order. A null bound is open, so two of
   * them ask whether the field has any value.
   */
  public static ItemFilter keywordRange(
      FieldRef field, @Nullable Bound lower, @Nullable Bound upper) {
    return new KeywordFilter(field, new KeywordFilter.Between(lower, upper));
  }

  /** Items that hold a keyword which an automaton accepts. */
  public static ItemFilter keywordMatching(FieldRef field, CompiledAutomaton pattern) {
    return new KeywordFilter(field, new KeywordFilter.Matching(pattern));
  }

  /** Whether {@link #keywordRange} would accept an item with this keyword. */
  public static boolean isBetween(String keyword, @Nullable Bound lower, @Nullable Bound upper) {
    return new KeywordFilter.Between(lower, upper).includes(keyword);
  }

  /** Items whose number, as {@link IndexFields#toLong} gives it, is from min to max inclusive. */
  public static ItemFilter numberRange(FieldRef field, long min, long max) {
    return new NumberFilter(field, min, max);
  }

  /** Items whose {@link ItemId#hash}, unsigned, is below a limit. */
  public static ItemFilter hashBelow(long limit) {
    return new HashFilter(limit);
  }

  /** Items that wait for this group's value, so that nothing is known of its fields. */
  public static ItemFilter pending(int group, FirstPasses passes) {
    return new PendingFilter(group, passes);
  }

  @Nullable ColumnTest test(ColumnarView view) {
    return null;
  }

  /** Accepts further items by their ordinals. It is asked only about those that the view has. */
  @Nullable IntPredicate testOfRecords(ColumnarView view, Runnable checkTime) {
    return null;
  }

  void list(ColumnarView view, DocList docs) {}

  /** Marks it as not worth keeping as bits, however often it is used. */
  public final ItemFilter fleeting() {
    isWorthKeeping = false;
    return this;
  }

  final DocSet[] in(ColumnarView view, Runnable checkTime) {
    DocSet[] docs = byIndex(view, checkTime);
    IntPredicate further = testOfRecords(view, checkTime);
    if (further == null) {
      return docs;
    }
    for (int leaf = 0; leaf < docs.length; leaf++) {
      SegmentView segment = view.segments().get(leaf);
      DocSet passing =
          DocSets.passing(
              doc -> segment.docs().contains(doc) && further.test(segment.ordinals()[doc]));
      docs[leaf] = DocSets.any(List.of(docs[leaf], passing));
    }
    return docs;
  }

  @SuppressWarnings("ReferenceEquality")
  private DocSet[] byIndex(ColumnarView view, Runnable checkTime) {
    checkTime.run();
    DocList listed = new DocList(view, checkTime);
    list(view, listed);
    DocSet[] docs = listed.byLeaf();
    ColumnTest test = test(view);
    if (test == null) {
      return docs;
    }
    DocBits[] kept = isWorthKeeping ? view.fields.filters().docs(test) : null;
    SweepingTest sweeping = kept == null ? SweepingTest.of(test, view.snapshot) : null;
    for (int leaf = 0; leaf < docs.length; leaf++) {
      DocSet passing =
          sweeping == null ? requireNonNull(kept)[leaf] : sweeping.in(view.segments().get(leaf));
      docs[leaf] = docs[leaf] == DocSets.NONE ? passing : DocSets.any(List.of(docs[leaf], passing));
    }
    return docs;
  }
}
