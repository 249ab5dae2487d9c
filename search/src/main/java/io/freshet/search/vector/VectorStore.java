package io.freshet.search.vector;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.PoliteThread;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A field's vectors of one width: some runs, and the log since. Only the writer calls it. */
final class VectorStore implements Closeable {
  /** The log is merged at once when it is as large as the runs divided by this. */
  private static final int RUN_PER_HURRIED_LOG = 3;

  /** Or at so many least logs, which bounds its heap. */
  private static final int LEAST_LOGS_PER_HURRIED_LOG = 8;

  /**
   * After {@link #CALM_GAP}, changes to one vector in so many are enough, or one least log. That
   * bounds the records that a start reads.
   */
  private static final int RUN_PER_CALM_CHANGE = 16;

  private static final Duration CALM_GAP = Duration.ofSeconds(30);

  /** The writer waits for the log's merge once so many least logs have come since it began. */
  private static final int MOST_LEAST_LOGS = 24;

  /** The log is sorted once so many blocks are not, or one in so many if that is more. */
  private static final int LEAST_UNSORTED_BLOCKS = 4;

  private static final int BLOCKS_PER_UNSORTED = 12;

  /** Each sorting copies all that was sorted before, so it is rarer while vectors pour in. */
  private static final int BLOCKS_PER_UNSORTED_IN_A_HURRY = 3;

  /** With more new runs than this behind it, a merge of runs stops resting. */
  private static final int MOST_RUNS_THAT_WAIT = 4;

  private static final int CODES_BETWEEN_PAUSES = 16;

  /**
   * The store at one moment. An <em>address</em> numbers its slots: the runs', the sorted log's,
   * and then the other blocks' by position.
   *
   * @param runStarts the first address of each run, and then that of the log
   * @param parts those three kinds, in that order
   * @param logStart the position of the first block, sorted or not
   */
  record View(
      int width,
      List<Run> runs,
      ImmutableIntArray runStarts,
      @Nullable SortedLog sorted,
      List<Slots> parts,
      long logStart) {
    int address(int ordinal, long position) {
      if (position < logStart) {
        int run = runAt(runs, position);
        return runStarts.get(run) + runs.get(run).slotOf(ordinal);
      }
      int offset = (int) (position - logStart);
      return inRuns() + (sorted != null && offset < sorted.size() ? sorted.slotAt(offset) : offset);
    }

    int partOf(int address) {
      if (address >= firstUnsorted()) {
        int sortedParts = runs.size() + (sorted == null ? 0 : 1);
        return sortedParts + (address - firstUnsorted()) / Block.capacity(width);
      }
      int part = 0;
      for (int i = 1; i < runStarts.length(); i++) {
        part += address >= runStarts.get(i) ? 1 : 0;
      }
      return part;
    }

    int slotOf(int address) {
      return address < firstUnsorted()
          ? address - runStarts.get(partOf(address))
          : (address - firstUnsorted()) % Block.capacity(width);
    }

    /** Starts to bring sketches into the cache, and returns a number that means nothing. */
    long touchSketches(int[] addresses, int count) {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        if (addresses[i] < inRuns()) {
          int run = partOf(addresses[i]);
          sum += runs.get(run).label(addresses[i] - runStarts.get(run));
        }
      }
      return sum;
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

    /** The address that follows the slots that are in clusters. */
    int firstUnsorted() {
      return inRuns() + (sorted == null ? 0 : sorted.size());
    }

    long size() {
      return parts.stream().mapToLong(Slots::size).sum();
    }

    int inRuns() {
      return runStarts.get(runs.size());
    }

    int firstAddressOf(Run run) {
      return runStarts.get(runs.indexOf(run));
    }
  }

  /** A merge that is under way. */
  private static final class Merging {
    final Merge merge;
    final Job<Optional<Run>> job;

    /** How many of the vectors that it takes from the log have not been replaced. */
    int fromLog;

    Merging(Merge merge, Job<Optional<Run>> job) {
      this.merge = merge;
      this.job = job;
    }
  }

  private final Workspace space;
  private final Column locations;
  private final int width;
  private final Supplier<Path> newFile;

  /** How many slots are worth a file. */
  private final int leastLog;

  private final List<Block> blocks = new ArrayList<>();
  private final RunChoice choice;

  /** By position. The last has the newest clusters. */
  private final List<Run> runs = new ArrayList<>();

  private @Nullable SortedLog sorted;
  private Clusters ofNewBlocks;
  private long logStart;
  private long next;
  private @Nullable View view;

  /** At most one of the two is under way. */
  private @Nullable Merging ofLog;

  private @Nullable Job<SortedLog> sorting;
  private @Nullable Merging ofRuns;
  private int changes;

  /** How many vectors that no merge has taken up are current. */
  private int currentInLog;

  private @Nullable Long hurriedAt;

  /** When the first change that no merge has taken up was noticed. */
  private @Nullable Long changedAt;

  private long merges;

  VectorStore(Workspace space, Column locations, int width, Supplier<Path> newFile) {
    this.space = space;
    this.locations = locations;
    this.width = width;
    this.newFile = newFile;
    leastLog = Math.max(1, space.logBuffers().bytes() / (width + Sketch.words(width) * Long.BYTES));
    choice = new RunChoice(leastLog);
    ofNewBlocks = Clusters.only(Centre.of(new float[width], 1));
  }

  /** Starts from the runs of an earlier life, with an empty log. */
  void restore(List<Path> files) throws IOException {
    for (Path file : files) {
      space.checks().require(file);
      runs.add(Run.open(file, runs));
    }
    next = runs.getLast().end;
    startLogAt(next);
    locations.forEachUsedStretch((_, values, count) -> countCurrent(values, count));
  }

  private void countCurrent(long[] places, int count) {
    for (int i = 0; i < count; i++) {
      long position = Location.position(places[i]);
      if (Location.width(places[i]) == width && isDurable(position)) {
        runOf(position).current++;
      }
    }
  }

  private static int runAt(List<Run> runs, long position) {
    int run = 0;
    while (position >= runs.get(run).end) {
      run++;
    }
    return run;
  }

  int width() {
    return width;
  }

  List<Run> runs() {
    return List.copyOf(runs);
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
    currentInLog++;
    view = null;
    return next++;
  }

  /** The vector that was written at a position has been replaced or removed. */
  void noteGone(long position) {
    if (isDurable(position)) {
      runs.get(runAt(runs, position)).current--;
    } else if (ofLog != null && position < ofLog.merge.end()) {
      ofLog.fromLog--;
    } else {
      currentInLog--;
    }
  }

  /** The run that holds a position which {@link #isDurable}. */
  Run runOf(long position) {
    return runs.get(runAt(runs, position));
  }

  View view() {
    if (view == null) {
      ImmutableList.Builder<Slots> parts = ImmutableList.<Slots>builder().addAll(runs);
      if (sorted != null) {
        parts.add(sorted);
      }
      parts.addAll(blocks.subList(sortedBlocks(), blocks.size()));
      int[] starts = new int[runs.size() + 1];
      for (int run = 0; run < runs.size(); run++) {
        starts[run + 1] = starts[run] + runs.get(run).size();
      }
      view =
          new View(
              width, runs(), ImmutableIntArray.copyOf(starts), sorted, parts.build(), logStart);
    }
    return view;
  }

  /** How many merges have been taken in. */
  long merges() {
    return merges;
  }

  /** Takes in the merges and the sorting that have ended, and starts those that are due. */
  void upkeep(long nowNanos) throws IOException {
    installEnded();
    if (ofLog == null && sorting == null && changes > 0) {
      changedAt = changedAt == null ? nowNanos : changedAt;
      tendLog(nowNanos, nowNanos - changedAt);
    }
    if (ofRuns == null && ofLog == null) {
      List<Run> chosen =
          choice.among(runs, hurriedAt == null || nowNanos - hurriedAt >= CALM_GAP.toNanos());
      if (!chosen.isEmpty()) {
        Merge merge = new Merge(view(), chosen, chosen.getLast().end, locations);
        Job<Optional<Run>> job =
            space.disk().tryToStart(space.lanes().merges(), diskFor(chosen), writing(merge));
        ofRuns = job == null ? null : new Merging(merge, job);
      }
    }
  }

  private IOSupplier<Optional<Run>> writing(Merge merge) {
    Path path = newFile.get();
    return () -> merge.write(path);
  }

  private static long diskFor(List<Run> merged) {
    return merged.stream()
        .mapToLong(run -> run.path().toFile().length() * run.current / run.size())
        .sum();
  }

  private void installEnded() throws IOException {
    boolean isBehind = changes > MOST_LEAST_LOGS * leastLog;
    if (ofLog != null && changes > LEAST_LOGS_PER_HURRIED_LOG * leastLog / 2) {
      ofLog.job.hurry();
    }
    if (ofLog != null && (ofLog.job.isDone() || isBehind)) {
      install(ofLog);
      ofLog = null;
    } else if (sorting != null && (sorting.isDone() || isBehind)) {
      sorted = sorting.await();
      sorting = null;
      view = null;
    }
    // A merge of the log may be finding clusters in all the runs, so none is retired meanwhile.
    if (ofRuns != null && ofLog == null && ofRuns.job.isDone()) {
      if (!space.disk().putsOff(ofRuns.job)) {
        install(ofRuns);
      }
      ofRuns = null;
    }
  }

  private void tendLog(long nowNanos, long nanosOfChanges) {
    int inRuns = runs.stream().mapToInt(Run::size).sum();
    int hurried =
        Math.clamp(inRuns / RUN_PER_HURRIED_LOG, leastLog, LEAST_LOGS_PER_HURRIED_LOG * leastLog);
    int calm = Math.min(leastLog, Math.max(leastLog, inRuns) / RUN_PER_CALM_CHANGE);
    if (changes >= hurried || (changes > calm && nanosOfChanges >= CALM_GAP.toNanos())) {
      if (changes >= hurried / 2) {
        hurriedAt = nowNanos;
      }
      mergeLog();
    } else if (!runs.isEmpty() && !willSoonRetrain(hurried, nanosOfChanges)) {
      sortIfDue(
          willSoonHurry(hurried, nanosOfChanges)
              ? BLOCKS_PER_UNSORTED_IN_A_HURRY
              : BLOCKS_PER_UNSORTED);
    }
  }

  /** Whether the log, at its pace so far, will hurry a merge that finds new clusters. */
  private boolean willSoonRetrain(int hurried, long nanosOfChanges) {
    return runs.getLast().trainAt <= logStart + hurried && willSoonHurry(hurried, nanosOfChanges);
  }

  private boolean willSoonHurry(int hurried, long nanosOfChanges) {
    return (double) changes * CALM_GAP.toNanos() >= (double) hurried * nanosOfChanges;
  }

  private int sortedBlocks() {
    return sorted == null ? 0 : sorted.blockCount();
  }

  /** It does not wait for spare time, since every search pays for the blocks that it would sort. */
  private void sortIfDue(int blocksPerUnsorted) {
    int full = (int) ((next - logStart) / Block.capacity(width));
    if (full - sortedBlocks() >= Math.max(LEAST_UNSORTED_BLOCKS, full / blocksPerUnsorted)) {
      View source = view();
      List<Block> first = List.copyOf(blocks.subList(0, full));
      sorting = Job.start(space.lanes().urgent(), () -> new SortedLog(source, first));
    }
  }

  private void mergeLog() {
    changes = 0;
    changedAt = null;

    next = Math.ceilDiv(next, Block.capacity(width)) * Block.capacity(width);
    int free = ofRuns == null ? 0 : runs.indexOf(ofRuns.merge.runs().getLast()) + 1;
    List<Run> last = choice.withLog(runs.subList(free, runs.size()), currentInLog);
    Merge merge = new Merge(view(), last, next, locations);
    Job<Optional<Run>> job =
        space.disk().tryToStart(space.lanes().drains(), diskFor(last), writing(merge));
    if (job == null) {
      // The log must leave the heap, but no run need be written with it.
      merge = new Merge(view(), List.of(), next, locations);
      job = Job.start(space.lanes().drains(), writing(merge));
    }
    ofLog = new Merging(merge, job);
    ofLog.fromLog = currentInLog;
    currentInLog = 0;
    if (ofRuns != null && runs.size() - free > MOST_RUNS_THAT_WAIT) {
      ofRuns.job.hurry();
    }
  }

  private void install(Merging ended) throws IOException {
    List<Run> sources = ended.merge.runs();
    ended
        .job
        .await()
        .ifPresent(written -> {
          written.current = ended.fromLog + sources.stream().mapToInt(run -> run.current).sum();
          runs.add(written);
        });
    runs.removeAll(sources);
    runs.sort(Comparator.comparingLong(run -> run.end));
    sources.forEach(space.retired()::add);
    if (ended.merge.takesLog()) {
      startLogAt(ended.merge.end());
    }
    view = null;
    merges++;
  }

  private void startLogAt(long position) {
    sorted = null;
    logStart = position;
    blocks.removeIf(block -> block.first() < position);
    if (!runs.isEmpty()) {
      ofNewBlocks = Clusters.only(runs.getLast().clusters().origin());
    }
  }

  @Override
  public void close() throws IOException {
    if (sorting != null) {
      sorting.abandon();
    }
    Stream.concat(Stream.ofNullable(ofLog), Stream.ofNullable(ofRuns))
        .flatMap(merging -> Stream.ofNullable(merging.job.abandon()))
        .forEach(written -> written.ifPresent(runs::add));
    space.retired().views().closeOnceUnread(runs);
  }
}
