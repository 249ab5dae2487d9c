package io.freshet.search.vector;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Where each cluster lies among sorted slots, and how far it reaches.
 *
 * @param starts each cluster's first slot, and then the number of slots
 * @param loosest the lowest cosine of a member with its centre
 * @param sines of the same angles
 */
record Extents(int[] starts, float[] loosest, float[] sines) {
  private static Extents of(int[] starts, float[] loosest) {
    float[] sines = new float[loosest.length];
    for (int cluster = 0; cluster < sines.length; cluster++) {
      sines[cluster] = Clusters.sine(loosest[cluster]);
    }
    return new Extents(starts, loosest, sines);
  }

  /** From the slots' {@link Sketch#label}s, in order. */
  static Extents of(long[] labels, int clusters) {
    int[] starts = new int[clusters + 1];
    float[] loosest = new float[clusters];
    for (int cluster = 0, end = 0; cluster < clusters; cluster++) {
      int start = end;
      while (end < labels.length && Sketch.cluster(labels[end]) == cluster) {
        end++;
      }
      starts[cluster + 1] = end;
      loosest[cluster] = start == end ? 1 : Sketch.closeness(labels[start]);
    }
    return of(starts, loosest);
  }

  /** One cluster that no search may skip. */
  static Extents unsorted(int size) {
    return of(new int[] {0, size}, new float[] {-1});
  }

  int size(int cluster) {
    return starts[cluster + 1] - starts[cluster];
  }

  void writeTo(DataOutput out) throws IOException {
    for (int cluster = 0; cluster < loosest.length; cluster++) {
      out.writeVInt(size(cluster));
      out.writeInt(Float.floatToIntBits(loosest[cluster]));
    }
  }

  static Extents readFrom(DataInput in, int clusters) throws IOException {
    int[] starts = new int[clusters + 1];
    float[] loosest = new float[clusters];
    for (int cluster = 0; cluster < clusters; cluster++) {
      starts[cluster + 1] = starts[cluster] + in.readVInt();
      loosest[cluster] = Float.intBitsToFloat(in.readInt());
    }
    return of(starts, loosest);
  }
}
