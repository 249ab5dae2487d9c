package io.freshet.search.vector;

import io.freshet.search.vector.CentreFinder.Place;
import java.util.Arrays;

/** Some of a store's slots, in the order of their clusters, with their sketches there. */
final class Sorting {
  private static final int TOUCHED_AT_ONCE = 32;

  private final VectorStore.View source;
  private final int[] addresses;
  private final int placed;
  private final Clusters clusters;
  private final long[] sketch;
  private final byte[] components;
  private final float[] origin;

  /** A label for each slot, with its index in {@link #addresses} as the ordinal. */
  private final long[] order;

  private int lastCluster = -1;
  private float[] lastCentre = {};

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /**
   * @param addresses as {@link VectorStore.View#address} numbers slots
   * @param placed so many of the first are in these clusters already, and keep their sketches
   */
  Sorting(VectorStore.View source, int[] addresses, int placed, Clusters clusters) {
    this.source = source;
    this.addresses = addresses;
    this.placed = placed;
    this.clusters = clusters;
    sketch = new long[Sketch.words(source.width())];
    components = new byte[source.width()];
    origin = clusters.origin().point();
    order = new long[addresses.length];
    for (int index = 0; index < placed; index++) {
      order[index] = Sketch.relabel(readSketch(index), index);
    }
    CentreFinder finder = clusters.finder();
    for (int index = placed; index < order.length; index++) {
      Place place = finder.place(source.code(addresses[index], components));
      order[index] = Sketch.label(index, place.cluster(), place.closeness());
    }
    // The whole then has a few rising stretches, which the library merges in linear time.
    Arrays.sort(order, placed, order.length);
    Arrays.sort(order);
  }

  int size() {
    return order.length;
  }

  Extents extents() {
    return Extents.of(order, clusters.count());
  }

  /** Where a slot comes from. */
  int address(int slot) {
    return addresses[Sketch.ordinal(order[slot])];
  }

  /** It lasts until the next call. */
  long[] sketch(int slot) {
    if (slot % TOUCHED_AT_ONCE == 0) {
      touchFrom(slot, /* sketches= */ true, placed);
    }
    int index = Sketch.ordinal(order[slot]);
    int ordinal = Sketch.ordinal(readSketch(index));
    if (index >= placed) {
      int cluster = Sketch.cluster(order[slot]);
      if (cluster != lastCluster) {
        lastCluster = cluster;
        lastCentre = clusters.centres()[cluster].point();
      }
      Sketch.write(
          source.code(address(slot), components),
          lastCentre,
          origin,
          Sketch.relabel(order[slot], ordinal),
          sketch,
          0);
    }
    return sketch;
  }

  /** It lasts until the next call. */
  Code code(int slot) {
    if (slot % TOUCHED_AT_ONCE == 0) {
      touchFrom(slot, /* sketches= */ false, 0);
    }
    return source.code(address(slot), components);
  }

  /** Slots are asked for in their order, so the cache misses of the next few can overlap. */
  private void touchFrom(int first, boolean sketches, int firstIndexWithCode) {
    int count = Math.min(TOUCHED_AT_ONCE, order.length - first);
    Slots[] parts = new Slots[count];
    int[] slots = new int[count];
    for (int i = 0; i < count; i++) {
      slots[i] = address(first + i);
    }
    for (int i = 0; i < count; i++) {
      parts[i] = source.parts().get(source.partOf(slots[i]));
      slots[i] = source.slotOf(slots[i]);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += sketches ? parts[i].label(slots[i]) : 0;
      sum += Sketch.ordinal(order[first + i]) >= firstIndexWithCode ? parts[i].touch(slots[i]) : 0;
    }
    touched = sum;
  }

  /** Fills {@link #sketch}, and returns its label. */
  private long readSketch(int index) {
    source.sketch(addresses[index], sketch, 0);
    return sketch[sketch.length - 1];
  }
}
