package io.freshet.search.index;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The tests that a {@link FilterCache} keeps, in bytes. Their docs are found anew at each start, so
 * no answer depends on these. Each is its kind, the name of its first column, and two numbers.
 */
final class UsedFilters {
  private static final int ANY_BIT = 1;
  private static final int BELOW = 2;
  private static final int RANGE = 3;

  /** A larger one may name a person, as a telephone number does, and must not reach the disk. */
  private static final int LARGEST_SINGLE_VALUE = 1000;

  private UsedFilters() {}

  /** It leaves out the kinds that mean nothing after a restart. */
  static byte[] write(Collection<ColumnTest> tests, Columns columns) {
    ByteWriter out = new ByteWriter(0);
    for (ColumnTest test : tests) {
      switch (test) {
        case ColumnTest.AnyBit(Column masks, long bits) ->
            out.varint(ANY_BIT).string(columns.nameOf(masks)).fixed64(bits).fixed64(0);
        case ColumnTest.Below(Column values, long limit) ->
            out.varint(BELOW).string(columns.nameOf(values)).fixed64(limit).fixed64(0);
        case ColumnTest.Range(NumberColumn _, long min, long max)
            when min != max || Math.abs((double) min) <= LARGEST_SINGLE_VALUE ->
            out.varint(RANGE)
                .string(columns.nameOf(test.columns().getFirst()))
                .fixed64(min)
                .fixed64(max);
        default -> {}
      }
    }
    return out.toByteArray();
  }

  /** It leaves out unknown kinds, and the ranges of fields that are no longer indexed. */
  static List<ColumnTest> read(byte[] saved, Columns columns, Collection<NumberColumn> numbers) {
    List<ColumnTest> tests = new ArrayList<>();
    for (ByteReader in = new ByteReader(saved); in.hasMore(); ) {
      int kind = in.varint32();
      Column column = columns.column(in.string());
      long first = in.fixed64();
      long second = in.fixed64();
      switch (kind) {
        case ANY_BIT -> tests.add(new ColumnTest.AnyBit(column, first));
        case BELOW -> tests.add(new ColumnTest.Below(column, first));
        case RANGE ->
            numbers.stream()
                .filter(field -> field.columns().getFirst().equals(column))
                .forEach(field -> tests.add(new ColumnTest.Range(field, first, second)));
        default -> {}
      }
    }
    return tests;
  }
}
