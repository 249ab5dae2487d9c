package io.freshet.consensus;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.consensus.SegmentFiles.Frame;
import io.freshet.consensus.SegmentFiles.Segment;
import io.freshet.consensus.wire.Batch;
import io.freshet.consensus.wire.DiskState;
import io.freshet.consensus.wire.Entries;
import io.freshet.consensus.wire.GroupState;
import io.freshet.consensus.wire.LogEnd;
import io.freshet.consensus.wire.LogRecord;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one log of all a node's groups. A write takes effect in memory at once, and joins the batch
 * that the next fsync makes durable; nothing that depends on it may leave the node before {@link
 * #whenDurable}. The writes of one loop task are never split between batches.
 *
 * <p>Each segment opens with the state of the disk and of every group, so an old one is needed only
 * for entries past a group's checkpoint.
 */
final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);

  /**
   * A batch that has taken so long counts as failing. It is also the most that a proposal waits.
   */
  private static final int HUNG_TICKS = 50;

  private static final int STUCK_TICKS = 10;

  private final Environment env;
  private final Limits limits;
  private final SegmentFiles files;
  private final Receipts receipts;
  private final DiskWorker worker;
  private final SegmentSweeper sweeper;
  private final SetAsideLogs setAside;
  private final Counter fsyncs;

  private final TreeMap<String, StoredGroup> groups = new TreeMap<>();

  /** The ends of the groups' logs as fsynced, and the groups that the open batch changes. */
  private final Map<String, LogEnd> durableEnds = new HashMap<>();

  private final Set<StoredGroup> changed = new HashSet<>();
  private List<LogEnd> endsOnTheirWay = List.of();

  private DiskState disk = DiskState.getDefaultInstance();
  private boolean damaged;
  private boolean torn;
  private boolean closed;

  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private long segmentBytes = Long.MAX_VALUE;
  private long segmentOfLastTurn;

  /** The segments up to this one go as soon as they can, however short the log is. */
  private long unwantedThrough;

  private Batch.@Nullable Builder open;
  private long openBytes;
  private long latest;
  private long durable;
  private long position;

  /**
   * What the position will be once all that is written is fsynced. The disk's state carries this,
   * since it may outlive the segment of a batch that is still on its way.
   */
  private long writtenPosition;

  private final TreeMap<Long, List<Runnable>> waiters = new TreeMap<>();
  private LongConsumer onDurable = _ -> {};
  private Runnable beforeFlush = () -> {};
  private boolean writing;
  private int writingTicks;
  private boolean failing;

  /** The segments that must be set aside before the open batch is written. */
  private List<Segment> toSetAside = List.of();

  private boolean hasSetAside;
  private long freeBytes;

  /** Recovers the log, which blocks. */
  SharedLog(Environment env, Limits limits) {
    this.env = env;
    this.limits = limits;
    this.files = new SegmentFiles(env.disk());
    this.receipts = new Receipts(env.disk());
    this.worker = new DiskWorker(env.loop(), env.workers().prompt("raft-log"));
    this.sweeper = new SegmentSweeper(env, files, receipts);
    this.setAside = new SetAsideLogs(env.disk());
    this.hasSetAside = setAside.exist();
    this.fsyncs = env.meters().counter("freshet.raft.fsyncs");
    this.freeBytes = env.disk().freeBytes();
    for (Segment segment : files.list()) {
      segments.add(segment);
      SegmentFiles.Content content = files.read(segment);
      content.frames().forEach(this::replay);
      torn = content.torn();
      // At the log's end such a block would pass for a torn write.
      damaged |= !content.readable();
    }
    damaged |= !groups.values().stream().allMatch(StoredGroup::hasAllEntries);
    long receipted = receipts.last();
    damaged |= receipted > latest;
    // No number is used again, or its receipt would speak of another frame.
    latest = Math.max(latest, receipted);
    durable = latest;
    changed.forEach(group -> durableEnds.put(group.name(), group.end()));
    changed.clear();
    position = Math.max(position, disk.getPosition());
    writtenPosition = position;
    segmentOfLastTurn = segments.isEmpty() ? 0 : segments.getLast().number();
  }

  private void replay(Frame frame) {
    if (frame.number() > latest) {
      damaged |= latest != 0 && frame.number() != latest + 1;
      latest = frame.number();
      notePosition(frame);

      frame.batch().getRecordsList().forEach(record -> apply(record, frame.segment()));
    }
  }

  private void notePosition(Frame durableFrame) {
    if (durableFrame.batch().getRecordsList().stream().anyMatch(LogRecord::hasEntries)) {
      position = durableFrame.number();
    }
  }

  /** The number of the last fsynced batch that holds entries. A restart never lowers it. */
  long position() {
    return position;
  }

  private void apply(LogRecord record, Segment segment) {
    switch (record.getKindCase()) {
      case STATE -> toChange(record.getState().getGroup()).apply(record.getState());
      case ENTRIES ->
          toChange(record.getEntries().getGroup()).apply(record.getEntries(), segment.number());
      case DISK -> disk = record.getDisk();
      case KIND_NOT_SET -> throw new IllegalStateException("an empty record in " + segment.file());
    }
  }

  private StoredGroup toChange(String name) {
    StoredGroup group = group(name);
    changed.add(group);
    return group;
  }

  /** Where a group's log ends on the disk. Every entry that this node acknowledged is before it. */
  LogEnd durableEnd(StoredGroup group) {
    return durableEnds.getOrDefault(group.name(), LogEnd.getDefaultInstance());
  }

  /** Whether recovery found that fsynced records are missing. */
  boolean isDamaged() {
    return damaged;
  }

  /** Whether recovery found the remains of a frame after the last whole one. */
  boolean wasTorn() {
    return torn;
  }

  StoredGroup group(String name) {
    return groups.computeIfAbsent(name, StoredGroup::new);
  }

  Collection<StoredGroup> groups() {
    return groups.values();
  }

  DiskState disk() {
    return disk;
  }

  /** Returns the number of the batch that holds the write, as the other two do. */
  long write(GroupState.Builder state) {
    return write(LogRecord.newBuilder().setState(state).build());
  }

  long write(Entries.Builder entries) {
    writtenPosition = write(LogRecord.newBuilder().setEntries(entries).build());
    return writtenPosition;
  }

  long write(DiskState.Builder state) {
    return write(LogRecord.newBuilder().setDisk(state.setPosition(writtenPosition)).build());
  }

  private long write(LogRecord record) {
    if (open == null) {
      openBatch();
    }
    requireNonNull(open).addRecords(record);
    openBytes += record.getSerializedSize();
    apply(record, segments.getLast());
    return latest;
  }

  private void openBatch() {
    Batch.Builder batch = Batch.newBuilder();
    open = batch;
    latest++;
    if (segmentBytes >= limits.segmentBytes()) {
      beginSegment(batch);
    }
    if (!writing) {
      env.loop().execute(this::flush);
    }
  }

  private void beginSegment(Batch.Builder batch) {
    long number = segments.isEmpty() ? 1 : segments.getLast().number() + 1;
    segments.add(new Segment(number, Ids.fresh(env.loop())));
    segmentBytes = 0;
    batch.addRecords(LogRecord.newBuilder().setDisk(disk.toBuilder().setPosition(writtenPosition)));
    groups.values().forEach(g -> batch.addRecords(LogRecord.newBuilder().setState(g.edit())));
  }

  /** Keeps the files as they are now, whatever is written from here on. */
  void setAside() {
    toSetAside = List.copyOf(segments);
    hasSetAside = true;
    if (open == null) {
      openBatch();
    }
    beginSegment(requireNonNull(open));
  }

  /** Deletes the logs that were set aside, once every group that existed here has a store again. */
  void dropSetAsideIfReplaced() {
    if (hasSetAside && groups.values().stream().noneMatch(StoredGroup::awaitsCopy)) {
      hasSetAside = false;
      sync()
          .thenRun(() -> {
            // Unless another has been set aside meanwhile.
            if (!hasSetAside) {
              Outcomes.handle(
                  env.loop(), worker.run(setAside::deleteAll), _ -> {}, _ -> hasSetAside = true);
            }
          });
    }
  }

  private void flush() {
    if (writing || open == null) {
      return;
    }
    beforeFlush.run();
    Segment segment = segments.getLast();
    Frame frame = new Frame(segment, latest, open.build());
    segmentBytes += openBytes;
    openBytes = 0;
    open = null;
    endsOnTheirWay = changed.stream().map(StoredGroup::end).toList();
    changed.clear();

    long needed = segment.number();
    for (StoredGroup group : groups.values()) {
      needed = Math.min(needed, group.oldestSegment());
    }
    List<Segment> obsolete = new ArrayList<>();
    while (segments.getFirst().number() < needed) {
      obsolete.add(segments.removeFirst());
    }
    writing = true;
    List<Segment> kept = toSetAside;
    toSetAside = List.of();
    attempt(frame, kept, obsolete);
  }

  private void attempt(Frame frame, List<Segment> kept, List<Segment> obsolete) {
    if (closed) {
      // Appending would create the last segment anew, in place of all that it holds.
      return;
    }
    // Batches of other records come several times a second, and carry the chores.
    boolean onlyEntries = frame.batch().getRecordsList().stream().allMatch(LogRecord::hasEntries);
    boolean needsReceipt = frame.batch().getRecordsList().stream().anyMatch(this::isOfOnlyCopy);
    long knownFree = freeBytes;
    CompletableFuture<Long> written =
        worker.call(() -> {
          setAside.keep(kept, frame.segment());
          files.append(frame);
          if (env.has(Defence.FSYNC_BEFORE_ACK) || !onlyEntries) {
            files.sync();
            if (needsReceipt) {
              receipts.write(frame);
            }
          }

          return onlyEntries ? knownFree : env.disk().freeBytes();
        });
    Outcomes.handle(
        env.loop(),
        written,
        free -> {
          sweeper.remove(obsolete);
          synced(frame, free);
        },
        failure -> {
          if (!failing) {
            LOG.error("Cannot write the log, and will keep trying: {}", failure.getMessage());
          }
          failing = true;
          env.loop().schedule(Limits.TICK.multipliedBy(5), () -> attempt(frame, kept, obsolete));
        });
  }

  private boolean isOfOnlyCopy(LogRecord record) {
    return record.hasEntries() && group(record.getEntries().getGroup()).isOnlyCopy(env.self());
  }

  private void synced(Frame frame, long free) {
    long batch = frame.number();
    notePosition(frame);
    fsyncs.increment();
    durable = batch;
    endsOnTheirWay.forEach(end -> durableEnds.put(end.getGroup(), end));
    onDurable.accept(batch);
    freeBytes = free;
    failing = false;
    writing = false;
    writingTicks = 0;
    flush();
    while (!waiters.isEmpty() && waiters.firstKey() <= batch) {
      waiters.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }

  /** Times the batch on its way in ticks, so that a pause of the process is not held against it. */
  void tick() {
    if (writing && ++writingTicks == HUNG_TICKS && !failing) {
      LOG.error(
          "The disk has not finished a write of the log for {} s",
          Limits.TICK.multipliedBy(HUNG_TICKS).toSeconds());
      failing = true;
    }
  }

  /** For how long the batch on its way has at least waited for the disk. */
  Duration writeWait() {
    return Limits.TICK.multipliedBy(Math.max(0, writingTicks - 1));
  }

  /** Whether writes to the log end in errors, or do not end. */
  boolean isFailing() {
    return failing;
  }

  /** Whether a leader refuses writes for a disk that stands still, while its followers keep up. */
  boolean isStuck() {
    return isBacklogged() && writingTicks >= STUCK_TICKS;
  }

  /** Whether a copy that goes on arriving would soon stop the writes of every group. */
  boolean isShortOfRoom() {
    return freeBytes < 4 * limits.reserveBytes();
  }

  /** Tells of each fsynced batch, before anything that depends on it runs. */
  void onDurable(LongConsumer listener) {
    onDurable = listener;
  }

  /** Runs a task just before each batch goes to the disk. What it writes shares that fsync. */
  void beforeFlush(Runnable task) {
    beforeFlush = task;
  }

  boolean isDurable(long batch) {
    return batch <= durable;
  }

  /** Runs a task once a batch is fsynced: at once, if it is. */
  void whenDurable(long batch, Runnable task) {
    if (isDurable(batch)) {
      task.run();
    } else {
      waiters.computeIfAbsent(batch, _ -> new ArrayList<>()).add(task);
    }
  }

  /** Completes once everything written so far is fsynced. */
  CompletableFuture<Void> sync() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    whenDurable(latest, () -> done.complete(null));
    return done;
  }

  /**
   * Reads a halted group's entries from the files again, so that it can start as after a restart.
   *
   * @param reader not the log's own worker, which must go on writing
   */
  CompletableFuture<Void> reload(StoredGroup group, DiskWorker reader) {
    String name = group.name();
    long store = group.state().getStore();
    List<Segment> needed =
        segments.stream().filter(segment -> segment.number() >= group.oldestSegment()).toList();
    return sync()
        .thenCompose(_ -> reader.call(() -> files.entriesOf(name, needed)))
        .thenAccept(entries -> {
          if (group.state().getStore() == store) {
            group.restore(entries);
            verify(group.hasAllEntries(), "the log is damaged: it lacks entries of %s", name);
          }
        });
  }

  /** Whether leaders should take no ordinary writes. */
  boolean isNearlyFull() {
    return !hasRoom(Urgency.ORDINARY);
  }

  /** Whether leaders may propose such entries. They stop before followers would. */
  boolean hasRoom(Urgency urgency) {
    long least =
        switch (urgency) {
          case ORDINARY -> 2 * limits.reserveBytes();
          case URGENT -> limits.reserveBytes() * 5 / 4;
          case VITAL -> limits.reserveBytes() / 8;
        };
    return !failing && freeBytes >= least;
  }

  /** Whether followers should not even take vital entries. */
  boolean isSpent() {
    return failing || freeBytes < limits.reserveBytes() / 16;
  }

  /** Whether followers should take no entries but vital ones. */
  boolean isFull() {
    return failing || freeBytes < limits.reserveBytes();
  }

  long freeBytes() {
    return freeBytes;
  }

  boolean isBacklogged() {
    return openBytes > limits.pendingBytes();
  }

  /**
   * Keeps the log short. Of the groups that need its older half, those that have applied nothing
   * since their checkpoint have their entries moved to the end. The rest need a checkpoint, and are
   * returned. While the log is short enough, groups take turns, so that their checkpoints do not
   * all come at once.
   */
  List<StoredGroup> shorten() {
    if (failing) {
      return List.of();
    }
    boolean isLong = segments.size() > Limits.SEGMENTS;
    if (!isLong && !(segments.size() > 1 && segments.getFirst().number() <= unwantedThrough)) {
      return nextInTurn();
    }
    long last = segments.getLast().number();
    long middle =
        Math.max(isLong ? last - Limits.SEGMENTS / 2 : 0, Math.min(unwantedThrough, last - 1));
    List<StoredGroup> due = new ArrayList<>();
    for (StoredGroup group : groups.values()) {
      if (group.oldestSegment() > middle) {
        continue;
      }
      if (group.hasAllEntries()) {
        write(
            Entries.newBuilder()
                .setGroup(group.name())
                .addAllEntries(group.unapplied())
                .setCommit(group.commit()));
      } else {
        due.add(group);
      }
    }
    return due;
  }

  /** Has all that was written so far deleted soon. What it gives says when that is so. */
  BooleanSupplier beginAnew() {
    long through = segments.isEmpty() ? 0 : segments.getLast().number();
    unwantedThrough = through;
    segmentBytes = Math.max(segmentBytes, limits.segmentBytes());
    return () -> sweeper.sweptThrough() >= through && !hasSetAside;
  }

  /** The busy group that has waited longest, once the log has grown by its share since the last. */
  private List<StoredGroup> nextInTurn() {
    List<StoredGroup> busy =
        groups.values().stream().filter(group -> !group.hasAllEntries()).toList();
    long newest = segments.isEmpty() ? 0 : segments.getLast().number();
    if ((newest - segmentOfLastTurn) * busy.size() < Limits.SEGMENTS - 2) {
      return List.of();
    }
    // Nodes see the same entries, so without chance they would all take their turns together.
    segmentOfLastTurn = newest - env.loop().random().nextInt(2);
    return List.of(Collections.min(busy, Comparator.comparingLong(StoredGroup::oldestSegment)));
  }

  /** Syncs what it can, and closes the file. A later write never becomes durable. */
  CompletableFuture<Void> close() {
    if (failing) {
      closed = true;
      return completedFuture(null);
    }
    return sync()
        .thenCompose(_ -> {
          closed = true;
          return worker.run(() -> {
            files.close();
            receipts.close();
          });
        })
        .thenCompose(_ -> sweeper.finished());
  }
}
