package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.upkeep.MappedFiles;
import io.freshet.search.vector.CentreFinder.Place;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;

/**
 * Writes a store's current vectors as one {@link Run}, on a background thread. The clusters are
 * kept until as many vectors have been added as they were found in, so most slots are only copied.
 */
final class Merge {
  private final VectorStore.View source;
  private final int width;
  private final int words;
  private final long[] sketch;
  private final byte[] components;

  /** The kept slots, as {@link VectorStore.View#address} numbers them, in rising order. */
  private final int[] kept;

  /** The slots below this index of {@link #kept} keep their sketches. */
  private int copied;

  /**
   * @param inRun by ordinal, the items whose vectors are in the source's run
   * @param inLog the addresses of the other current vectors
   */
  Merge(VectorStore.View source, BitSet inRun, BitSet inLog) {
    this.source = source;
    width = source.width();
    words = Sketch.words(width);
    sketch = new long[words];
    components = new byte[width];
    inRun.stream().forEach(ordinal -> inLog.set(requireNonNull(source.run()).slotOf(ordinal)));
    kept = inLog.stream().toArray();
    copied = inRun.cardinality();
  }

  /**
   * @param end the position in the log that follows the source
   */
  Run write(Path path, long end) throws IOException {
    Run old = source.run();
    if (old != null) {
      MappedFiles.load(old.path());
    }
    int untilTraining = old == null ? 0 : old.untilTraining - (kept.length - copied);
    Clusters clusters;
    if (old != null && untilTraining > 0) {
      clusters = old.clusters();
    } else {
      clusters = Training.train(index -> code(index, new byte[width]), kept.length, width);
      untilTraining = kept.length;
      copied = 0;
    }
    long[] order = sortedLabels(clusters);
    String name = path.getFileName().toString();
    try (Directory folder = new NIOFSDirectory(requireNonNull(path.getParent()))) {
      try (IndexOutput out = folder.createOutput(name, IOContext.DEFAULT)) {
        CodecUtil.writeHeader(out, Run.CODEC, Run.FORMAT);
        out.writeVInt(width);
        out.writeVLong(end);
        out.writeVInt(untilTraining);
        clusters.writeTo(out);
        writeSizes(out, clusters, order);
        int[] ordinals = writeSketches(out, clusters, order);
        writeCodes(out, order);
        writeSlots(out, ordinals);
        CodecUtil.writeFooter(out);
      }
      folder.sync(List.of(name));
      folder.syncMetaData();
    }
    return Run.open(path);
  }

  /**
   * A label for each slot, with its index in {@link #kept} as the ordinal. They sort as slots do.
   */
  private long[] sortedLabels(Clusters clusters) {
    CentreFinder finder = new CentreFinder(clusters.origin(), clusters.centres());
    long[] labels = new long[kept.length];
    for (int index = 0; index < labels.length; index++) {
      if (index < copied) {
        labels[index] = Sketch.relabel(readSketch(index), index);
      } else {
        Place place = finder.place(code(index, components));
        labels[index] = Sketch.label(index, place.cluster(), place.closeness());
      }
    }
    Arrays.sort(labels);
    return labels;
  }

  private static void writeSizes(DataOutput out, Clusters clusters, long[] order)
      throws IOException {
    for (int cluster = 0, end = 0; cluster < clusters.count(); cluster++) {
      int start = end;
      while (end < order.length && Sketch.cluster(order[end]) == cluster) {
        end++;
      }
      out.writeVInt(end - start);
      out.writeInt(Float.floatToIntBits(start == end ? 1 : Sketch.closeness(order[start])));
    }
  }

  /** Returns each slot's item. */
  private int[] writeSketches(DataOutput out, Clusters clusters, long[] order) throws IOException {
    int[] ordinals = new int[order.length];
    float[] origin = clusters.origin().point();
    for (int slot = 0; slot < order.length; slot++) {
      int index = Sketch.ordinal(order[slot]);
      ordinals[slot] = Sketch.ordinal(readSketch(index));
      if (index >= copied) {
        float[] centre = clusters.centres()[Sketch.cluster(order[slot])].point();
        long label = Sketch.relabel(order[slot], ordinals[slot]);
        Sketch.write(code(index, components), centre, origin, label, sketch, 0);
      }
      for (long word : sketch) {
        out.writeLong(word);
      }
    }
    return ordinals;
  }

  private void writeCodes(DataOutput out, long[] order) throws IOException {
    for (long label : order) {
      out.writeInt(Float.floatToIntBits(code(Sketch.ordinal(label), components).scale()));
      out.writeBytes(components, width);
    }
  }

  private static void writeSlots(DataOutput out, int[] ordinals) throws IOException {
    int[] slots = new int[Arrays.stream(ordinals).max().orElseThrow() + 1];
    for (int slot = 0; slot < ordinals.length; slot++) {
      slots[ordinals[slot]] = slot;
    }
    for (int slot : slots) {
      out.writeInt(slot);
    }
  }

  /** Fills {@link #sketch}, and returns its label. */
  private long readSketch(int index) {
    source
        .parts()
        .get(source.partOf(kept[index]))
        .sketches(source.slotOf(kept[index]), 1, sketch, 0);
    return sketch[words - 1];
  }

  private Code code(int index, byte[] into) {
    return source.parts().get(source.partOf(kept[index])).code(source.slotOf(kept[index]), into);
  }
}
