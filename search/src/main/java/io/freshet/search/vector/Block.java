package io.freshet.search.vector;

import io.freshet.model.config.FieldRef;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * A run of slots in the log, all of one field and one width.
 *
 * <p>A filled slot never changes, except that it is stamped once when it is replaced. A reader may
 * race with that stamp: both values that it can see are above its own epoch.
 */
final class Block {
  private static final int CODE_BYTES = 256 << 10;
  private static final long NEVER = Long.MAX_VALUE;

  /** Where a vector belongs: vectors of one kind can be compared, if their lengths are equal. */
  record Kind(FieldRef field, int width) {
    int blockCapacity() {
      return CODE_BYTES / width;
    }
  }

  final long id;
  final Kind kind;
  final int[] ordinals;
  final short[] dimensions;
  final float[] scales;
  final byte[] components;
  private final long[] replacedAt;

  // Only the writer reads these two.
  private int size;
  private int live;

  /** Made once the block is full. */
  private volatile @Nullable Sketch sketch;

  Block(long id, Kind kind) {
    int capacity = kind.blockCapacity();
    this.id = id;
    this.kind = kind;
    this.ordinals = new int[capacity];
    this.dimensions = new short[capacity];
    this.scales = new float[capacity];
    this.components = new byte[CODE_BYTES];
    this.replacedAt = new long[capacity];
    Arrays.fill(replacedAt, NEVER);
  }

  int capacity() {
    return ordinals.length;
  }

  int size() {
    return size;
  }

  int live() {
    return live;
  }

  boolean isFull() {
    return size == capacity();
  }

  @Nullable Sketch sketch() {
    return sketch;
  }

  /** Fills the next slot, and returns it. */
  int append(int ordinal, int length, Code code) {
    int slot = size++;
    live++;
    ordinals[slot] = ordinal;
    dimensions[slot] = (short) length;
    scales[slot] = code.scale();
    System.arraycopy(code.components(), 0, components, slot * kind.width(), kind.width());
    if (isFull()) {
      sketch = new Sketch(this);
    }
    return slot;
  }

  Code code(int slot) {
    int start = slot * kind.width();
    return new Code(Arrays.copyOfRange(components, start, start + kind.width()), scales[slot]);
  }

  /** Takes the slot out of the views of this epoch and later. */
  void retire(int slot, long epoch) {
    replacedAt[slot] = epoch;
    live--;
  }

  boolean isLive(int slot, long epoch) {
    return replacedAt[slot] > epoch;
  }

  void writeSlots(DataOutput out, int count) throws IOException {
    for (int slot = 0; slot < count; slot++) {
      out.writeInt(ordinals[slot]);
      out.writeShort(dimensions[slot]);
      out.writeInt(Float.floatToIntBits(scales[slot]));
      out.writeBytes(components, slot * kind.width(), kind.width());
    }
  }

  void readSlots(DataInput in, int count) throws IOException {
    byte[] read = new byte[kind.width()];
    for (int slot = 0; slot < count; slot++) {
      int ordinal = in.readInt();
      int length = in.readShort();
      float scale = Float.intBitsToFloat(in.readInt());
      in.readBytes(read, 0, read.length);
      append(ordinal, length, new Code(read, scale));
    }
  }
}
