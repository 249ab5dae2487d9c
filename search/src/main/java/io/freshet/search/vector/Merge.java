package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.upkeep.NewFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;

/**
 * Writes a store's current vectors as one {@link Run}, on a background thread. The clusters are
 * kept until as many vectors have been added as they were found in, so most slots are only copied.
 */
final class Merge {
  private final VectorStore.View source;
  private final int width;

  /** The kept slots, as {@link VectorStore.View#address} numbers them, in rising order. */
  private final int[] kept;

  private final int fromLog;

  /** So many of the kept slots are in the run's clusters already. */
  private final int placed;

  /**
   * @param inRun by ordinal, the items whose vectors are in the source's run
   * @param inLog the addresses of the other current vectors
   */
  Merge(VectorStore.View source, BitSet inRun, BitSet inLog) {
    this.source = source;
    width = source.width();
    fromLog = inLog.cardinality();
    inRun.stream().forEach(ordinal -> inLog.set(requireNonNull(source.run()).slotOf(ordinal)));
    kept = inLog.stream().toArray();
    placed = inLog.get(0, source.firstUnsorted()).cardinality();
  }

  /**
   * @param end the position in the log that follows the source
   */
  Run write(Path path, long end) throws IOException {
    Run old = source.run();
    if (old != null) {
      old.check();
    }
    boolean keepsClusters = old != null && old.untilTraining > fromLog;
    Clusters clusters =
        old != null && keepsClusters
            ? old.clusters()
            : Training.train(i -> source.code(kept[i], new byte[width]), kept.length, width);
    Sorting slots = new Sorting(source, kept, keepsClusters ? placed : 0, clusters);
    String name = path.getFileName().toString();
    try (Directory folder = new NIOFSDirectory(requireNonNull(path.getParent()))) {
      try (IndexOutput out = NewFile.create(path)) {
        CodecUtil.writeHeader(out, Run.CODEC, Run.FORMAT);
        out.writeVInt(width);
        out.writeVLong(end);
        out.writeVInt(old != null && keepsClusters ? old.untilTraining - fromLog : kept.length);
        clusters.writeTo(out);
        slots.extents().writeTo(out);
        int[] ordinals = writeSketches(out, slots);
        writeCodes(out, slots);
        writeSlots(out, ordinals);
        CodecUtil.writeFooter(out);
      }
      folder.sync(List.of(name));
      folder.syncMetaData();
    }
    return Run.open(path);
  }

  /** Returns each slot's item. */
  private static int[] writeSketches(DataOutput out, Sorting slots) throws IOException {
    int[] ordinals = new int[slots.size()];
    for (int slot = 0; slot < ordinals.length; slot++) {
      long[] sketch = slots.sketch(slot);
      ordinals[slot] = Sketch.ordinal(sketch[sketch.length - 1]);
      for (long word : sketch) {
        out.writeLong(word);
      }
    }
    return ordinals;
  }

  private void writeCodes(DataOutput out, Sorting slots) throws IOException {
    for (int slot = 0; slot < slots.size(); slot++) {
      Code code = slots.code(slot);
      out.writeInt(Float.floatToIntBits(code.scale()));
      out.writeBytes(code.components(), width);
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
}
