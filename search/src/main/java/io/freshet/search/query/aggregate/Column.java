package io.freshet.search.query.aggregate;

import io.freshet.model.config.FieldRef;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.ValueSource;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Gives a batch of items their values, or their buckets' keys, as numbers. */
abstract class Column {
  /** The values that were read last, and for each the place of its item in the batch. */
  long[] values = new long[Collector.BATCH];

  int[] items = new int[Collector.BATCH];
  int size;

  private final Room room;

  Column(Room room) {
    this.room = room;
    room.take((Long.BYTES + Integer.BYTES) * Collector.BATCH);
  }

  abstract void enter(Matches matches, int shard);

  abstract void read(int[] ordinals, int count);

  /** What a key is to other nodes. */
  long onTheWire(long key) {
    return key;
  }

  final void add(int item, long value) {
    if (size == values.length) {
      values = room.grow(values, size + 1);
      items = room.grow(items, values.length);
    }
    items[size] = item;
    values[size++] = value;
  }

  /** The items that pass a filter. They take the room of an earlier shard's. */
  final FixedBitSet passing(
      Filter filter, Matches matches, int shard, @Nullable FixedBitSet before) {
    FixedBitSet bits = matches.passing(filter).ordinals(shard);
    room.take(bits.ramBytesUsed() - (before == null ? 0 : before.ramBytesUsed()));
    return bits;
  }

  static FieldRef ref(ValueSource source) {
    return new FieldRef(source.getField().getGroup(), source.getField().getField());
  }
}
