package io.freshet.search.query.aggregate;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.NumberLists;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.ValueSource;
import io.freshet.search.query.wire.ValueType;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A field's numbers, with times in milliseconds. Those of children are read from records, since the
 * index does not know how often a list has a number. They rise within an item.
 */
final class NumberColumn extends Column {
  private final ValueSource source;
  private final long[] stored = new long[Collector.BATCH];
  private final long[] scratch = new long[Collector.BATCH];
  private @Nullable SearchView view;
  private @Nullable Numbers numbers;
  private @Nullable FixedBitSet lacking;

  NumberColumn(ValueSource source, Room room) {
    super(room);
    this.source = source;
  }

  @Override
  void enter(Matches matches, int shard) {
    view = requireNonNull(matches.views().get(shard));
    numbers = view.numbers(source.getMany() ? NumberLists.end(ref(source), false) : ref(source));
    if (source.hasLacksValue()) {
      lacking = passing(source.getLacksValue(), matches, shard, lacking);
    }
  }

  @Override
  void read(int[] ordinals, int count) {
    Numbers column = requireNonNull(numbers);
    column.get(ordinals, count, stored);
    boolean isTime = source.getType() == ValueType.TIMESTAMP;
    if (!source.getMany() && lacking == null && takeSingles(column, ordinals, count)) {
      for (int i = 0; isTime && i < size; i++) {
        values[i] = Math.floorDiv(values[i], 1000);
      }
      return;
    }
    size = 0;
    for (int i = 0; i < count; i++) {
      if (!column.isValue(ordinals[i], stored[i])) {
        if (lacking != null && lacking.get(ordinals[i])) {
          add(i, source.getMissingNumber());
        }
      } else if (source.getMany()) {
        for (long number : ofChildren(ordinals[i])) {
          add(i, isTime ? Math.floorDiv(number, 1000) : number);
        }
      } else {
        add(i, isTime ? Math.floorDiv(stored[i], 1000) : stored[i]);
      }
    }
  }

  /** Takes the values without a branch, unless one may be the lowest long. */
  private boolean takeSingles(Numbers column, int[] ordinals, int count) {
    long[] taken = values;
    int[] places = items;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      taken[kept] = stored[i];
      places[kept] = i;
      kept += stored[i] == Long.MIN_VALUE ? 0 : 1;
    }
    size = kept;
    return kept == count || !column.hasLowest(ordinals, count, scratch);
  }

  private long[] ofChildren(int ordinal) {
    Fields group = requireNonNull(view).value(ordinal, source.getField().getGroup());
    Object value = group == null ? null : group.get(source.getField().getField());
    return (value instanceof List<?> list ? list.stream() : Stream.ofNullable(value))
        .mapToLong(IndexFields::toLong)
        .sorted()
        .toArray();
  }
}
