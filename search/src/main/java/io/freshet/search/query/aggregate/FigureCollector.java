package io.freshet.search.query.aggregate;

import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.Figures;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.ValueSource;
import io.freshet.search.query.wire.ValueType;
import java.util.Arrays;

/** Counts a field's values, and finds the lowest, the highest and the sum of its numbers. */
final class FigureCollector implements Collector {
  private final Aggregation aggregation;
  private final Column column;
  private final Room room;
  private final ExactSums sums;
  private boolean isDone;

  // By owner.
  private long[] counts = {};
  private long[] mins = {};
  private long[] maxes = {};

  /** For each value that was read last. */
  private int[] ownersOfValues = {};

  FigureCollector(Aggregation aggregation, Room room) {
    this.aggregation = aggregation;
    this.room = room;
    ValueSource source = aggregation.getSource();
    column =
        source.getType() == ValueType.KEYWORD
            ? new KeywordColumn(source, null, room)
            : new NumberColumn(source, room);
    sums = new ExactSums(room);
  }

  @Override
  public void enter(Matches matches, int shard) {
    column.enter(matches, shard);
  }

  @Override
  public void collect(int[] ordinals, int[] owners, int count) {
    column.read(ordinals, count);
    int size = column.size;
    ownersOfValues = room.grow(ownersOfValues, size);
    int highest = 0;
    for (int i = 0; i < size; i++) {
      ownersOfValues[i] = owners[column.items[i]];
      highest = Math.max(highest, ownersOfValues[i]);
    }
    makeRoomFor(highest);
    if (highest == 0) {
      addToFirst(column.values, size);
    } else {
      add(ownersOfValues, column.values, size);
    }
    if (aggregation.getSource().getType() == ValueType.DOUBLE) {
      sums.addDoubles(ownersOfValues, highest, column.values, size);
    } else {
      sums.addLongs(ownersOfValues, highest, column.values, size);
    }
  }

  private void makeRoomFor(int owner) {
    int known = counts.length;
    counts = room.grow(counts, owner + 1);
    mins = room.grow(mins, owner + 1);
    maxes = room.grow(maxes, owner + 1);
    Arrays.fill(mins, known, mins.length, Long.MAX_VALUE);
    Arrays.fill(maxes, known, maxes.length, Long.MIN_VALUE);
  }

  /** With one owner, no step waits for the store of the one before. */
  private void addToFirst(long[] values, int size) {
    long min = mins[0];
    long max = maxes[0];
    for (int i = 0; i < size; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    counts[0] += size;
    mins[0] = min;
    maxes[0] = max;
  }

  private void add(int[] owners, long[] values, int size) {
    for (int i = 0; i < size; i++) {
      int owner = owners[i];
      counts[owner]++;
      if (values[i] < mins[owner]) {
        mins[owner] = values[i];
      }
      if (values[i] > maxes[owner]) {
        maxes[owner] = values[i];
      }
    }
  }

  @Override
  public void endPass() {
    isDone = true;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public Tally tally(int owner) {
    room.takeForAnswer(2 * Room.MESSAGE_BYTES);
    Tally.Builder tally = Tally.newBuilder().setName(aggregation.getName()).setParts(1);
    if (owner < counts.length && counts[owner] > 0) {
      Figures.Builder figures = tally.getFiguresBuilder().setCount(counts[owner]);
      if (column instanceof NumberColumn) {
        sums.of(owner).writeTo(figures.setMin(mins[owner]).setMax(maxes[owner]));
      }
    }
    return tally.build();
  }
}
