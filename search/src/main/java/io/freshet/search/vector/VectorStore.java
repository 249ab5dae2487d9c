package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.PoliteThread;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A field's vectors of one width: a run, and the log since. Only the writer calls it. */
final class VectorStore implements Closeable {
  /** A merge is due at once when the log is as large as the run divided by this. */
  private static final int RUN_PER_HURRIED_LOG = 3;

  /** After {@link #CALM_GAP}, changes to one vector in so many are enough. */
  private static final int RUN_PER_CALM_CHANGE = 16;

  private static final Duration CALM_GAP = Duration.ofSeconds(30);

  /** The writer waits for a merge once the log outgrows both the run and this many least logs. */
  private static final int MOST_LEAST_LOGS = 16;

  /** The log is sorted once so many blocks are not, or one in so many if that is more. */
  private static final int LEAST_UNSORTED_BLOCKS = 4;

  private static final int BLOCKS_PER_UNSORTED = 12;
  private static final int CODES_BETWEEN_PAUSES = 16;

  /**
   * The store at one moment. An <em>address</em> numbers its slots: the run's, the sorted log's,
   * and then the other blocks' by position.
   *
   * @param parts those three, in that order
   * @param logStart the position of the first block, sorted or not
   */
  record View(
      int width, @Nullable Run run, @Nullable SortedLog sorted, List<Slots> parts, long logStart) {
    int address(int ordinal, long position) {
      if (position < logStart) {
        return requireNonNull(run).slotOf(ordinal);
      }
      int offset = (int) (position - logStart);
      return runSize()
          + (sorted != null && offset < sorted.size() ? sorted.slotAt(offset) : offset);
    }

    int partOf(int address) {
      if (address < firstUnsorted()) {
        return address < runSize() ? 0 : 1;
      }
      int sortedParts = sorted != null ? 2 : run != null ? 1 : 0;
      return sortedParts + (address - firstUnsorted()) / Block.capacity(width);
    }

    int slotOf(int address) {
      if (address < firstUnsorted()) {
        return address < runSize() ? address : address - runSize();
      }
      return (address - firstUnsorted()) % Block.capacity(width);
    }

    void sketch(int address, long[] into, int at) {
      parts.get(partOf(address)).sketches(slotOf(address), 1, into, at);
    }

    /** Every long loop of a merge reads codes, so this is where it gives way. */
    Code code(int address, byte[] into) {
      if (address % CODES_BETWEEN_PAUSES == 0) {
        PoliteThread.giveWay();
      }
      return parts.get(partOf(address)).code(slotOf(address), into);
    }

    /** The address that follows the slots that are in the run's clusters. */
    int firstUnsorted() {
      return runSize() + (sorted == null ? 0 : sorted.size());
    }

    long size() {
      return parts.stream().mapToLong(Slots::size).sum();
    }

    private int runSize() {
      return run == null ? 0 : run.size();
    }
  }

  private final Workspace space;
  private final Column locations;
  private final int width;
  private final Supplier<Path> newFile;

  /** How many slots are worth a file. */
  private final int leastLog;

  private final List<Block> blocks = new ArrayList<>();
  private @Nullable Run run;
  private @Nullable SortedLog sorted;
  private Clusters ofNewBlocks;
  private long logStart;
  private long next;
  private @Nullable View view;

  /** At most one of the two is under way. */
  private @Nullable Job<Run> merge;

  private @Nullable Job<SortedLog> sorting;
  private int changes;

  /** When the first change that no merge has taken up was noticed. */
  private @Nullable Long changedAt;

  private long merges;

  VectorStore(Workspace space, Column locations, int width, Supplier<Path> newFile) {
    this.space = space;
    this.locations = locations;
    this.width = width;
    this.newFile = newFile;
    leastLog = Math.max(1, space.logBuffers().bytes() / (width + Sketch.words(width) * Long.BYTES));
    ofNewBlocks = Clusters.only(Centre.of(new float[width], 1));
  }

  /** Starts from a run of an earlier life, with an empty log. */
  void restore(Run saved) {
    install(saved, saved.end);
    next = saved.end;
  }

  @Nullable Run run() {
    return run;
  }

  /** Whether the vector written at a position would outlast a restart. */
  boolean isDurable(long position) {
    return position < logStart;
  }

  /** Returns the vector's position. */
  long append(int ordinal, Code code) {
    if (next % Block.capacity(width) == 0) {
      blocks.add(Block.empty(next, ofNewBlocks));
    }
    blocks.add(blocks.removeLast().append(ordinal, code));
    changes++;
    view = null;
    return next++;
  }

  /** An item's vector has gone, with none in its place. */
  void noteRemoval() {
    changes++;
  }

  View view() {
    if (view == null) {
      ImmutableList.Builder<Slots> parts = ImmutableList.builder();
      if (run != null) {
        parts.add(run);
      }
      if (sorted != null) {
        parts.add(sorted);
      }
      parts.addAll(blocks.subList(sortedBlocks(), blocks.size()));
      view = new View(width, run, sorted, parts.build(), logStart);
    }
    return view;
  }

  /** How many merges have been taken in. */
  long merges() {
    return merges;
  }

  /** Takes in a merge or a sorting that has ended, and starts one that is due. */
  void upkeep(long nowNanos) throws IOException {
    int inRun = run == null ? 0 : run.size();
    int mostChanges = Math.max(inRun, MOST_LEAST_LOGS * leastLog);
    boolean isBehind = changes > mostChanges;
    if (merge != null && changes > mostChanges / RUN_PER_HURRIED_LOG) {
      merge.hurry();
    }
    if (merge != null && (merge.isDone() || isBehind)) {
      Run written = merge.await();
      merge = null;
      install(written, written.end);
    } else if (sorting != null && (sorting.isDone() || isBehind)) {
      sorted = sorting.await();
      sorting = null;
      view = null;
    }
    if (merge == null && sorting == null && changes > 0) {
      changedAt = changedAt == null ? nowNanos : changedAt;
      if (changes >= Math.max(leastLog, inRun / RUN_PER_HURRIED_LOG)
          || (changes > Math.max(leastLog, inRun) / RUN_PER_CALM_CHANGE
              && nowNanos - changedAt >= CALM_GAP.toNanos())) {
        startMerge();
      } else if (run != null && !willSoonRetrain(run, nowNanos - changedAt)) {
        sortIfDue();
      }
    }
  }

  /** Whether the log, at its pace so far, will hurry a merge that finds new clusters. */
  private boolean willSoonRetrain(Run current, long nanosOfChanges) {
    int hurriedAt = current.size() / RUN_PER_HURRIED_LOG;
    return current.untilTraining <= hurriedAt
        && (double) changes * CALM_GAP.toNanos() >= (double) hurriedAt * nanosOfChanges;
  }

  private int sortedBlocks() {
    return sorted == null ? 0 : sorted.blockCount();
  }

  /** It does not wait for spare time, since every search pays for the blocks that it would sort. */
  private void sortIfDue() {
    int full = (int) ((next - logStart) / Block.capacity(width));
    if (full - sortedBlocks() >= Math.max(LEAST_UNSORTED_BLOCKS, full / BLOCKS_PER_UNSORTED)) {
      View source = view();
      List<Block> first = List.copyOf(blocks.subList(0, full));
      sorting = Job.start(space.lanes().urgent(), () -> new SortedLog(source, first));
    }
  }

  private void startMerge() {
    View source = view();
    BitSet inRun = new BitSet();
    BitSet inLog = new BitSet();
    for (int ordinal = 0; ordinal < space.columns().items(); ordinal++) {
      long location = locations.get(ordinal);
      if (Location.width(location) == width) {
        if (isDurable(Location.position(location))) {
          inRun.set(ordinal);
        } else {
          inLog.set(source.address(ordinal, Location.position(location)));
        }
      }
    }
    changes = 0;
    changedAt = null;
    long end = Math.ceilDiv(next, Block.capacity(width)) * Block.capacity(width);
    next = end;
    if (inRun.isEmpty() && inLog.isEmpty()) {
      install(null, end);
    } else {
      Path path = newFile.get();
      merge =
          Job.start(space.lanes().merges(), () -> new Merge(source, inRun, inLog).write(path, end));
    }
  }

  private void install(@Nullable Run written, long end) {
    if (run != null) {
      space.retired().add(run);
    }
    run = written;
    sorted = null;
    logStart = end;
    blocks.removeIf(block -> block.first() < end);
    if (written != null) {
      ofNewBlocks = Clusters.only(written.clusters().origin());
    }
    view = null;
    merges++;
  }

  @Override
  public void close() throws IOException {
    if (sorting != null) {
      sorting.abandon();
    }
    IOUtils.close(merge == null ? null : merge.abandon(), run);
  }
}
