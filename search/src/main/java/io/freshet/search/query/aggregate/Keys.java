package io.freshet.search.query.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.tree.Patterns;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.ByInterval;
import io.freshet.search.query.wire.ByRange;
import io.freshet.search.query.wire.ByValue;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.ValueChoice;
import io.freshet.search.query.wire.ValueSource;
import io.freshet.search.query.wire.ValueType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The columns that give items the keys of their buckets. No item gets a key twice. */
final class Keys {
  private Keys() {}

  static Column of(Aggregation aggregation, Room room) {
    ValueSource source = aggregation.getSource();
    return switch (aggregation.getKindCase()) {
      case BY_VALUE -> {
        ByValue choice = aggregation.getByValue();
        yield source.getType() == ValueType.KEYWORD
            ? new KeywordColumn(source, wantedKeywords(choice), room)
            : new Derived(source, (_, _) -> {}, wantedNumbers(choice), room);
      }
      case BY_INTERVAL -> {
        ByInterval by = aggregation.getByInterval();
        boolean isDouble = source.getType() == ValueType.DOUBLE;
        yield new Derived(
            source,
            (values, count) -> {
              for (int i = 0; i < count; i++) {
                values[i] =
                    Intervals.keyOf(
                        by, isDouble ? IndexFields.toDouble(values[i]) : (double) values[i]);
              }
            },
            null,
            room);
      }
      case BY_TIME -> {
        PeriodNumbers periods = new PeriodNumbers(new Periods(aggregation.getByTime()), room);
        yield new Derived(source, periods::toNumbers, null, room) {
          @Override
          long onTheWire(long key) {
            return periods.startOf(key);
          }
        };
      }
      case BY_RANGE -> new Ranges(source, aggregation.getByRange(), room);
      case BY_FILTER -> new Passing(aggregation.getByFilter().getFiltersList(), room);
      case FIGURES, KIND_NOT_SET -> throw new IllegalArgumentException("it has no buckets");
    };
  }

  private static Predicate<BytesRef> wantedKeywords(ByValue choice) {
    Predicate<BytesRef> included = choice.hasInclude() ? keywords(choice.getInclude()) : _ -> true;
    return choice.hasExclude() ? included.and(keywords(choice.getExclude()).negate()) : included;
  }

  private static Predicate<BytesRef> keywords(ValueChoice choice) {
    if (choice.hasPattern()) {
      CompiledAutomaton pattern = Patterns.compile(choice.getPattern());
      return keyword -> Patterns.accepts(pattern, keyword);
    }
    return new HashSet<>(Lists.transform(choice.getKeywordsList(), BytesRef::new))::contains;
  }

  /** Null if all are. */
  private static @Nullable LongPredicate wantedNumbers(ByValue choice) {
    if (!choice.hasInclude() && !choice.hasExclude()) {
      return null;
    }
    long[] included = Longs.toArray(choice.getInclude().getNumbersList());
    long[] excluded = Longs.toArray(choice.getExclude().getNumbersList());
    Arrays.sort(included);
    Arrays.sort(excluded);
    boolean includesAll = !choice.hasInclude();
    return number ->
        (includesAll || Arrays.binarySearch(included, number) >= 0)
            && Arrays.binarySearch(excluded, number) < 0;
  }

  /** Each key stands for a stretch of numbers, so an item's equal keys follow one another. */
  private static class Derived extends Column {
    private final NumberColumn numbers;
    private final boolean isOfChildren;

    /** Replaces the first so many values by their keys. */
    private final ObjIntConsumer<long[]> toKeys;

    private final @Nullable LongPredicate isWanted;

    Derived(
        ValueSource source,
        ObjIntConsumer<long[]> toKeys,
        @Nullable LongPredicate isWanted,
        Room room) {
      super(room);
      this.numbers = new NumberColumn(source, room);
      this.isOfChildren = source.getMany();
      this.toKeys = toKeys;
      this.isWanted = isWanted;
    }

    @Override
    void enter(Matches matches, int shard) {
      numbers.enter(matches, shard);
    }

    @Override
    void read(int[] ordinals, int count) {
      numbers.read(ordinals, count);
      toKeys.accept(numbers.values, numbers.size);
      if (!isOfChildren && isWanted == null) {
        values = numbers.values;
        items = numbers.items;
        size = numbers.size;
        return;
      }
      size = 0;
      for (int i = 0; i < numbers.size; i++) {
        long key = numbers.values[i];
        boolean isRepeat =
            size > 0 && items[size - 1] == numbers.items[i] && values[size - 1] == key;
        if (!isRepeat && (isWanted == null || isWanted.test(key))) {
          add(numbers.items[i], key);
        }
      }
    }
  }

  private static final class Ranges extends Column {
    private final NumberColumn numbers;
    private final long[] mins;
    private final long[] maxes;

    Ranges(ValueSource source, ByRange ranges, Room room) {
      super(room);
      numbers = new NumberColumn(source, room);
      mins = Longs.toArray(ranges.getMinsList());
      maxes = Longs.toArray(ranges.getMaxesList());
    }

    @Override
    void enter(Matches matches, int shard) {
      numbers.enter(matches, shard);
    }

    @Override
    void read(int[] ordinals, int count) {
      numbers.read(ordinals, count);
      size = 0;
      for (int range = 0; range < mins.length; range++) {
        for (int i = 0, last = -1; i < numbers.size; i++) {
          long value = numbers.values[i];
          if (value >= mins[range] && value <= maxes[range] && numbers.items[i] != last) {
            last = numbers.items[i];
            add(last, range);
          }
        }
      }
    }
  }

  private static final class Passing extends Column {
    private final List<Filter> filters;
    private final @Nullable FixedBitSet[] passing;

    Passing(List<Filter> filters, Room room) {
      super(room);
      this.filters = filters;
      passing = new FixedBitSet[filters.size()];
    }

    @Override
    void enter(Matches matches, int shard) {
      for (int i = 0; i < passing.length; i++) {
        passing[i] = passing(filters.get(i), matches, shard, passing[i]);
      }
    }

    @Override
    void read(int[] ordinals, int count) {
      size = 0;
      for (int place = 0; place < passing.length; place++) {
        FixedBitSet bits = requireNonNull(passing[place]);
        for (int i = 0; i < count; i++) {
          if (bits.get(ordinals[i])) {
            add(i, place);
          }
        }
      }
    }
  }
}
