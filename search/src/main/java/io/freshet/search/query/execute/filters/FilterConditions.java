package io.freshet.search.query.execute.filters;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.NumberLists;
import io.freshet.search.index.SweepingTest;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.Dependents;
import io.freshet.search.query.execute.segments.SearchMemory;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.tree.Earth;
import io.freshet.search.query.tree.Patterns;
import io.freshet.search.query.wire.Area;
import io.freshet.search.query.wire.DependentGroup;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Filters;
import io.freshet.search.query.wire.KeywordBound;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.NumberRange;
import io.freshet.search.query.wire.NumberSet;
import io.freshet.search.query.wire.Query;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.SomeChild;
import io.freshet.search.query.wire.TextPattern;
import io.freshet.search.query.wire.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.util.automaton.CompiledAutomaton;

/**
 * Turns a filter into a condition.
 *
 * <p>Nothing is known of a pending group's fields, so a condition on one neither holds nor fails.
 * An item passes a filter that <em>surely</em> holds, and a negation surely holds only where what
 * it negates cannot <em>possibly</em> hold.
 */
public final class FilterConditions {
  enum Holds {
    SURELY,
    POSSIBLY;

    Holds underNegation() {
      return this == SURELY ? POSSIBLY : SURELY;
    }
  }

  /** A search without trees may have so many, in its filter and its boosts, whatever the heap. */
  private static final int FREE_CONDITIONS = 600;

  private final List<DependentGroup> dependents;
  private final Deadline deadline;
  private final SegmentCache cache;
  private final ShardSet shards;
  private final SearchMemory.Claim memory;

  /** What a condition takes at most, as a bit for each doc. */
  private final long bytesOfACondition;

  private int conditions;

  private final Supplier<QueryTree> trees;

  /** By group, the items that wait for it. */
  private final Map<Integer, Condition> pending = new HashMap<>();

  /** While set, filters are put only to a few named items, which is not worth testing all for. */
  private boolean isBesideIds;

  FilterConditions(Search search, ShardSet shards, SegmentCache cache) {
    this.dependents = search.getDependentsList();
    this.deadline = shards.deadline();
    this.cache = cache;
    this.shards = shards;
    memory = shards.memory();
    bytesOfACondition = shards.docs() / Byte.SIZE;
    trees = Suppliers.memoize(() -> new QueryTree(search, shards, cache, this));
  }

  QueryTree.Node scoring(Query query) {
    return trees.get().of(query, Holds.SURELY);
  }

  public Condition of(Filter filter) {
    return of(filter, Holds.SURELY);
  }

  /** Rules out the items whose pending text may have an unwanted word. */
  Condition knownText(Words words) {
    return not(unknownText(words));
  }

  Condition unknownText(Words words) {
    Set<Condition> unknown = new LinkedHashSet<>();
    words.getFieldsList().forEach(text -> unknown.add(pending(text.getField())));
    return any(unknown);
  }

  Condition of(Filter filter, Holds holds) {
    return switch (filter.getKindCase()) {
      case KIND_NOT_SET, ALL -> {
        List<Condition> parts = new ArrayList<>();
        List<Filter> all = filter.getAll().getFiltersList();
        boolean wasBesideIds = isBesideIds;
        isBesideIds |= Iterables.any(all, Filter::hasIds);
        all.forEach(part -> parts.add(of(part, holds)));
        isBesideIds = wasBesideIds;
        yield all(parts);
      }
      case NOT -> not(of(filter.getNot(), holds.underNegation()));
      case QUERY -> {
        QueryTree.Node tree = trees.get().of(filter.getQuery(), holds);
        yield segment -> tree.in(segment).docs();
      }
      case ANY,
          NUMBERS,
          KEYWORDS,
          KEYWORD_RANGE,
          IDS,
          SOME_CHILD,
          KEYWORD_PATTERN,
          NUMBER_SET,
          HAS_TEXT,
          AREA -> {
        Set<Condition> ways = new LinkedHashSet<>();
        addWays(filter, holds, ways);
        yield any(ways);
      }
    };
  }

  /** The filter holds wherever one of its ways does. */
  private void addWays(Filter filter, Holds holds, Set<Condition> ways) {
    switch (filter.getKindCase()) {
      case KIND_NOT_SET, ALL, NOT, QUERY -> ways.add(of(filter, holds));
      case ANY -> filter.getAny().getFiltersList().forEach(part -> addWays(part, holds, ways));
      case SOME_CHILD -> {
        ways.add(someChild(filter.getSomeChild()));
        if (holds == Holds.POSSIBLY) {
          ways.add(
              pending(FieldId.newBuilder().setGroup(filter.getSomeChild().getGroup()).build()));
        }
      }
      case IDS ->
          ways.add(
              passing(
                  ItemFilter.idIn(
                      Lists.transform(
                          filter.getIds().getIdsList(), id -> ItemId.fromUtf8(id.toByteArray())))));
      case NUMBERS -> {
        NumberRange range = filter.getNumbers();
        if (range.getMoves()) {
          ways.addAll(MovingRange.ways(range, deadline));
          addPending(range.getField(), holds, ways);
        } else {
          addField(
              range.getField(),
              field -> ItemFilter.numberRange(field, range.getMin(), range.getMax()),
              holds,
              ways);
        }
      }
      case KEYWORDS ->
          addField(
              filter.getKeywords().getField(),
              field -> ItemFilter.keywordIn(field, filter.getKeywords().getValuesList()),
              holds,
              ways);
      case KEYWORD_PATTERN -> {
        TextPattern pattern = filter.getKeywordPattern().getPattern();
        CompiledAutomaton compiled =
            cache.answer(pattern, () -> Patterns.compile(pattern), CompiledAutomaton::ramBytesUsed);
        addField(
            filter.getKeywordPattern().getField(),
            field -> ItemFilter.keywordMatching(field, compiled),
            holds,
            ways);
      }
      case NUMBER_SET -> {
        ways.add(numberSet(filter.getNumberSet()));
        addPending(filter.getNumberSet().getField(), holds, ways);
      }
      case HAS_TEXT -> {
        ways.add(hasText(filter.getHasText()));
        addPending(filter.getHasText(), holds, ways);
      }
      case AREA -> {
        ways.add(area(filter.getArea()));
        addPending(filter.getArea().getField(), holds, ways);
      }
      case KEYWORD_RANGE -> {
        KeywordRange range = filter.getKeywordRange();
        addField(
            range.getField(),
            field ->
                ItemFilter.keywordRange(
                    field,
                    range.hasLower() ? bound(range.getLower()) : null,
                    range.hasUpper() ? bound(range.getUpper()) : null),
            holds,
            ways);
      }
    }
  }

  private Condition area(Area area) {
    if (isBesideIds) {
      return numbers(area.getField(), Earth.within(area));
    }
    countCondition();
    return new AreaCondition(area, shards, cache);
  }

  private void countCondition() {
    memory.takeForTree(++conditions > FREE_CONDITIONS ? bytesOfACondition : 0);
  }

  private Condition numberSet(NumberSet set) {
    FieldRef field = Segment.ref(set.getField());
    long[] values = Longs.toArray(set.getValuesList());
    Condition single = numbers(set.getField(), number -> Arrays.binarySearch(values, number) >= 0);
    Condition listed =
        passing(
            ItemFilter.keywordIn(
                field, Lists.transform(set.getValuesList(), NumberLists::keyword)));
    return segment -> (segment.view().storedKeywords(field) == null ? single : listed).in(segment);
  }

  private Condition numbers(FieldId field, LongPredicate test) {
    countCondition();
    Map<Integer, SweepingTest> byShard = new HashMap<>();
    return segment ->
        byShard
            .computeIfAbsent(
                segment.shard(),
                _ ->
                    SweepingTest.of(
                        segment.view().numbers(Segment.ref(field)),
                        segment.view().ordinalLimit(),
                        test))
            .in(segment.contents());
  }

  private static Condition hasText(FieldId field) {
    int key = Layout.key(field.getGroup(), field.getField());
    return segment -> {
      Layout layout = new Layout(segment.contents().dictionary());
      return DocSets.passing(doc ->
          IntStream.range(0, layout.at(doc).fields())
              .anyMatch(place -> layout.field(place) == key));
    };
  }

  /** The index finds the items whose lists have the values. Their records say which child has. */
  private Condition someChild(SomeChild some) {
    Condition listed = of(withoutNegations(some.getFilter()), Holds.SURELY);
    if (isOneValue(some.getFilter())) {
      return listed;
    }
    return segment -> {
      DocSet candidates = listed.in(segment);
      DocSet checked =
          DocSets.passing(doc -> {
            if (!segment.contents().docs().contains(doc) || !candidates.contains(doc)) {
              return false;
            }
            deadline.check();
            Fields children = segment.view().value(segment.ordinal(doc), some.getGroup());
            return children != null && RecordFilter.hasChild(children, some.getFilter());
          });
      return DocSets.all(List.of(listed.in(segment), checked));
    };
  }

  private static boolean isOneValue(Filter filter) {
    return filter.hasAny()
        ? filter.getAny().getFiltersList().stream().allMatch(FilterConditions::isOneValue)
        : filter.hasNumbers() || filter.hasKeywords() || filter.hasKeywordRange();
  }

  /** One child may lack a value that its item's list has. */
  private static Filter withoutNegations(Filter filter) {
    Filter.Builder wider = filter.toBuilder();
    if (filter.hasAll() || filter.hasAny()) {
      Filters.Builder parts = filter.hasAll() ? wider.getAllBuilder() : wider.getAnyBuilder();
      for (int i = 0; i < parts.getFiltersCount(); i++) {
        parts.setFilters(i, withoutNegations(parts.getFilters(i)));
      }
    }
    return filter.hasNot() ? Filter.getDefaultInstance() : wider.build();
  }

  private void addField(
      FieldId field, Function<FieldRef, ItemFilter> filter, Holds holds, Set<Condition> ways) {
    ways.add(passing(filter.apply(Segment.ref(field))));
    addPending(field, holds, ways);
  }

  private void addPending(FieldId field, Holds holds, Set<Condition> ways) {
    if (holds == Holds.POSSIBLY) {
      ways.add(pending(field));
    }
  }

  private Condition pending(FieldId field) {
    return pending.computeIfAbsent(
        field.getGroup(),
        group -> passing(ItemFilter.pending(group, Dependents.decode(dependents))));
  }

  private Condition passing(ItemFilter filter) {
    countCondition();
    return passing(isBesideIds ? filter.fleeting() : filter, deadline);
  }

  public static Condition passing(ItemFilter filter, Deadline deadline) {
    Map<Integer, DocSet[]> byShard = new HashMap<>();
    return segment -> {
      DocSet[] byLeaf = byShard.get(segment.shard());
      if (byLeaf == null) {
        byLeaf = segment.view().passing(filter, deadline::check);
        byShard.put(segment.shard(), byLeaf);
      }
      return byLeaf[segment.leaf()];
    };
  }

  private static Condition all(List<Condition> parts) {
    return segment -> {
      List<DocSet> sets = new ArrayList<>(parts.size());
      for (int i = 0; i < parts.size(); i++) {
        DocSet set = parts.get(i).in(segment);
        if (set.equals(DocSets.NONE)) {
          return set;
        }
        sets.add(set);
      }
      return DocSets.all(sets);
    };
  }

  private static Condition any(Set<Condition> ways) {
    List<Condition> all = List.copyOf(ways);
    return all.size() == 1
        ? all.getFirst()
        : segment -> DocSets.any(Lists.transform(all, way -> way.in(segment)));
  }

  private static Condition not(Condition condition) {
    return segment -> DocSets.not(condition.in(segment));
  }

  static ItemFilter.Bound bound(KeywordBound bound) {
    return new ItemFilter.Bound(bound.getValue(), bound.getInclusive());
  }
}
