package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.upkeep.MappedFiles;
import io.freshet.search.index.upkeep.NewFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;

/**
 * Writes the current vectors of neighbouring runs, and perhaps of the log, as one {@link Run}, on a
 * background thread. The clusters are kept until as many vectors have been added as they were found
 * in, so most slots are only copied.
 *
 * @param runs some of the source's
 * @param end the position that follows what is merged. The log is, if that lies past its start
 * @param locations is read while it changes: a vector that has been replaced never counts again
 */
record Merge(VectorStore.View source, List<Run> runs, long end, Column locations) {
  boolean takesLog() {
    return end > source.logStart();
  }

  /** Empty if no vector is left. */
  Optional<Run> write(Path path) throws IOException {
    for (Run run : runs) {
      run.check();
    }
    int[] kept = currentAddresses();
    if (kept.length == 0) {
      return Optional.empty();
    }
    Run newest = source.runs().isEmpty() ? null : source.runs().getLast();
    Clusters clusters;
    long trainedAt = end;
    long trainAt;
    long replaced = takesLog() ? replacedInLog(kept) : 0;
    if (newest != null && (!takesLog() || end < newest.trainAt + replaced)) {
      clusters = newest.clusters();
      trainedAt = newest.trainedAt;
      trainAt = newest.trainAt + replaced;
    } else {
      int before = firstAddress();
      int count = before + kept.length;
      clusters =
          Training.train(
              i -> source.code(i < before ? i : kept[i - before], new byte[source.width()]),
              count,
              source.width());
      trainAt = end + count;
    }
    Sorting slots = sort(kept, clusters);
    try (IndexOutput out = NewFile.create(path)) {
      CodecUtil.writeHeader(out, Run.CODEC, Run.FORMAT);
      out.writeVInt(source.width());
      out.writeVLong(runs.isEmpty() ? source.logStart() : runs.getFirst().start);
      out.writeVLong(end);
      out.writeVLong(trainedAt);
      out.writeVLong(trainAt);
      clusters.writeTo(out);
      slots.extents().writeTo(out);
      int[] ordinals = writeSketches(out, slots);
      writeCodes(out, slots);
      SlotTable.write(ordinals, out);
      CodecUtil.writeFooter(out);
    }
    IOUtils.fsync(requireNonNull(path.getParent()), /* isDir= */ true);
    MappedFiles.check(path);
    return Optional.of(Run.open(path, source.runs()));
  }

  /** These never reach a cluster, so a few hot items do not have the clusters found anew. */
  private long replacedInLog(int[] kept) {
    int inRuns = source.inRuns();
    return end - source.logStart() - Arrays.stream(kept).filter(at -> at >= inRuns).count();
  }

  private int firstAddress() {
    return runs.isEmpty() ? source.inRuns() : source.firstAddressOf(runs.getFirst());
  }

  private int[] currentAddresses() {
    int from = firstAddress();
    int to = takesLog() ? (int) source.size() : from + runs.stream().mapToInt(Run::size).sum();
    return IntStream.range(from, to).filter(this::isCurrent).toArray();
  }

  private boolean isCurrent(int address) {
    Slots part = source.parts().get(source.partOf(address));
    int slot = source.slotOf(address);
    long location = locations.get(Sketch.ordinal(part.label(slot)));
    return Location.width(location) == source.width()
        && part.isCurrent(slot, Location.position(location));
  }

  /** Slots that are in these very clusters already keep their sketches. */
  @SuppressWarnings("ReferenceEquality")
  private Sorting sort(int[] kept, Clusters clusters) {
    IntPredicate isPlaced =
        address -> source.parts().get(source.partOf(address)).clusters() == clusters;
    int[] placed = Arrays.stream(kept).filter(isPlaced).toArray();
    int[] others = Arrays.stream(kept).filter(isPlaced.negate()).toArray();
    return new Sorting(source, Ints.concat(placed, others), placed.length, clusters);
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
      out.writeBytes(code.components(), source.width());
    }
  }
}
