package io.freshet.search.query.aggregate;

import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.Figures;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.ValueSource;
import io.freshet.search.query.wire.ValueType;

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
    boolean isDouble = aggregation.getSource().getType() == ValueType.DOUBLE;
    for (int i = 0; i < column.size; i++) {
      int owner = owners[column.items[i]];
      long value = column.values[i];
      if (owner >= counts.length) {
        counts = room.grow(counts, owner + 1);
        mins = room.grow(mins, counts.length);
        maxes = room.grow(maxes, counts.length);
      }
      boolean isFirst = counts[owner]++ == 0;
      mins[owner] = isFirst ? value : Math.min(mins[owner], value);
      maxes[owner] = isFirst ? value : Math.max(maxes[owner], value);
      if (isDouble) {
        sums.addDouble(owner, IndexFields.toDouble(value));
      } else {
        sums.addLong(owner, value);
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
