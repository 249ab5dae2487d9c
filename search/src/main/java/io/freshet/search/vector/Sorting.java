package io.freshet.search.vector;

import io.freshet.search.vector.CentreFinder.Place;
import java.util.Arrays;

/** Some of a store's slots, in the order of their clusters, with their sketches there. */
final class Sorting {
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
    int index = Sketch.ordinal(order[slot]);
    int ordinal = Sketch.ordinal(readSketch(index));
    if (index >= placed) {
      int cluster = Sketch.cluster(order[slot]);
      if (cluster != lastCluster) {
        lastCluster = cluster;
        lastCentre = clusters.centres()[cluster].point();
      }
      Sketch.write(code(slot), lastCentre, origin, Sketch.relabel(order[slot], ordinal), sketch, 0);
    }
    return sketch;
  }

  /** It lasts until the next call. */
  Code code(int slot) {
    return source.code(address(slot), components);
  }

  /** Fills {@link #sketch}, and returns its label. */
  private long readSketch(int index) {
    source.sketch(addresses[index], sketch, 0);
    return sketch[sketch.length - 1];
  }
}
