package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.upkeep.Job;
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

  /**
   * The store at one moment. An <em>address</em> numbers its slots: the run's, and then the log's
   * by position.
   *
   * @param parts the run, if there is one, and then the blocks
   * @param logStart the position of the first block
   */
  record View(int width, @Nullable Run run, List<Slots> parts, long logStart) {
    int address(int ordinal, long position) {
      return position < logStart
          ? requireNonNull(run).slotOf(ordinal)
          : runSize() + (int) (position - logStart);
    }

    int partOf(int address) {
      int inLog = address - runSize();
      return inLog < 0 ? 0 : inLog / Block.capacity(width) + (run == null ? 0 : 1);
    }

    int slotOf(int address) {
      int inLog = address - runSize();
      return inLog < 0 ? address : inLog % Block.capacity(width);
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
  private Clusters ofNewBlocks;
  private long logStart;
  private long next;
  private @Nullable View view;

  private @Nullable Job<Run> merge;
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
      view = new View(width, run, parts.addAll(blocks).build(), logStart);
    }
    return view;
  }

  /** How many merges have been taken in. */
  long merges() {
    return merges;
  }

  /** Takes in a merge that has ended, and starts one that is due. */
  void upkeep(long nowNanos) throws IOException {
    int sorted = run == null ? 0 : run.size();
    if (merge != null
        && (merge.isDone() || changes > Math.max(sorted, MOST_LEAST_LOGS * leastLog))) {
      Run written = merge.await();
      merge = null;
      install(written, written.end);
    } else if (merge == null && changes > 0) {
      changedAt = changedAt == null ? nowNanos : changedAt;
      if (changes >= Math.max(leastLog, sorted / RUN_PER_HURRIED_LOG)
          || (changes > Math.max(leastLog, sorted) / RUN_PER_CALM_CHANGE
              && nowNanos - changedAt >= CALM_GAP.toNanos())) {
        startMerge();
      }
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
    IOUtils.close(merge == null ? null : merge.abandon(), run);
  }
}
