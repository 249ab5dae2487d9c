package io.freshet.search.index;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.search.IndexFiles;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.OfferedFiles.Checkpoint;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import io.freshet.search.vector.VectorIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A shard's index, in which a change costs only what it changed. */
final class ColumnarIndex implements ShardIndex {
  /**
   * A checkpoint of only the changes is due after so many, which bounds what a crash leaves to
   * replay.
   */
  private static final int CHANGES_THAT_ARE_DUE = 10_000;

  /** One that writes most pages, as after a large merge, waits so long. */
  private static final Duration GAP_OF_WHOLE_CHECKPOINTS = Duration.ofSeconds(30);

  /** In a load it waits until a good share of the items may have changed. */
  private static final int ITEMS_PER_CHANGE_THAT_IS_DUE = 8;

  /** Files that were given up stay on the disk until a checkpoint no longer names them. */
  private static final int LEAST_FILES_WORTH_A_CHECKPOINT = 16;

  private static final int ITEMS_PER_FILE_THAT_IS_DUE = 20_000;
  private static final Duration LEAST_CHECKPOINT_GAP = Duration.ofSeconds(10);
  private static final Duration MOST_CHECKPOINT_GAP = Duration.ofMinutes(5);

  /**
   * Changes leave undo entries, which a checkpoint holds on to. Past this many bytes of them, and a
   * quarter of what the columns take, the writer waits for it.
   */
  private static final int MOST_UNDO_BYTES_FOR_A_CHECKPOINT = 32 << 20;

  /** Looking for upkeep costs as much as some ten changes, so not every generation does it. */
  private static final Duration BETWEEN_UPKEEP = Duration.ofMillis(200);

  private static final Duration BETWEEN_MEASURES = Duration.ofSeconds(5);
  private static final int NEW_ITEMS_A_MEASURE_IN_A_LOAD = 2500;

  /** For so long after a search, ranking's files are kept in the page cache. */
  private static final Duration KEPT_FOR = Duration.ofSeconds(20);

  private static final int BYTES_BETWEEN_UPKEEP = 1 << 20;

  private final NodeResources node;
  private final Path folder;

  /** See {@link IndexFiles.Holding}. */
  private final long origin = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

  private final Supplier<Long> bytesOfFiles;
  private final Columns columns = new Columns();
  private final ColumnFiles columnFiles;
  private final Retired retired;
  private final RecordStore records;
  private final VectorIndex vectors;
  private final FieldIndexes fields;
  private final RecordIndexer writer;

  /** Set from any thread. The next call of the writer throws it, and nothing more is saved. */
  private volatile @Nullable RuntimeException failure;

  /**
   * The snapshots of the checkpoints that are being read for other nodes, whose files must stay.
   */
  private final Queue<Long> offered = new ConcurrentLinkedQueue<>();

  /** Until the scan that builds a second index has ended. */
  private @Nullable InheritedItems inherited;

  private volatile boolean closed;
  private Progress progress = Progress.EMPTY;
  private long configurationVersion;
  private @Nullable Checkpoint checkpoint;
  private long durableSnapshot = -1;

  /** That of the newest view. Files given up since then stay until another takes its place. */
  private long viewSnapshot = Long.MAX_VALUE;

  private long checkpointedAt;
  private long changesSinceCheckpoint;
  private long undoBytesAtCheckpoint;
  private long accountedBytes;
  private long reservedBytes;
  private long reservedDiskBytes;

  /** What its items took of the heap at the last upkeep. */
  private long heapBytes;

  private long listBytes;

  private long upkeepNanos;
  private long measuredAt;
  private int itemsWhenMeasured;
  private boolean isLoading;
  private long keptUntil;
  private long bytesSinceUpkeep;

  ColumnarIndex(NodeResources node, Path folder, Configuration configuration) throws IOException {
    this.node = node;
    this.folder = folder;
    bytesOfFiles =
        Suppliers.memoizeWithExpiration(
            () ->
                ShardIndexes.bytesIn(folder)
                    + ShardIndexes.bytesIn(ReceivedFiles.incomingFor(folder)),
            BETWEEN_MEASURES);
    CheckpointFile.Content saved = CheckpointFile.read(folder);
    ByteReader description = saved == null ? null : new ByteReader(saved.description());
    if (description == null) {
      IOUtils.rm(folder);
    }
    retired = new Retired(columns, node.lanes.files());
    Workspace space =
        new Workspace(
            folder,
            columns,
            node.lanes,
            node.disk,
            retired,
            node.logBuffers,
            node::cachedLogBytes,
            node::heapPerIndex);
    columnFiles = new ColumnFiles(space);
    try {
      if (description != null) {
        space.checks().begin(folder, "columns");
        space.checks().begin(folder, "{vectors,text,*-parts,keywords-*}");
      }
      columnFiles.open(description);
    } catch (IOException | RuntimeException | InternalError e) {
      space.checks().end();
      columns.close();
      throw e;
    }
    records = new RecordStore(space, node.keeper::isCacheFull);
    vectors = new VectorIndex(space);
    node.openIndexes.incrementAndGet();
    PendingGroups pending = new PendingGroups(columns);
    fields =
        new FieldIndexes(
            space, vectors, records.words().vocabulary(), pending, node.overlayBudget(0));
    writer = new RecordIndexer(records, fields);
    try {
      vectors.open(description == null ? null : description.sized());
      if (description != null) {
        progress = new Progress(description.varint(), description.varint());
      }
      records.open(description);
      fields.open(description, configuration, records);
      if (description != null) {
        progress = new Progress(progress.oldest(), progress.newest(), description.fixed64());
        inherited =
            description.hasMore()
                ? InheritedItems.open(columns, records, fields, description)
                : null;
      }
      fields.extendTo(configuration);
      if (saved != null) {
        fields.prepareFor(saved.usedFilters(), node.nanoTime.getAsLong());
      }
    } catch (IOException | RuntimeException | InternalError e) {
      IOUtils.closeWhileHandlingException(this::closeParts);
      throw e;
    } finally {
      space.checks().end();
    }
    checkpointedAt = node.nanoTime.getAsLong();
    keptUntil = checkpointedAt;
    measuredAt = checkpointedAt - BETWEEN_MEASURES.toNanos();
    upkeepNanos = checkpointedAt - BETWEEN_UPKEEP.toNanos();
    account(columns.bytes() + fields.bytes() + records.bytes());
  }

  @Override
  public Progress progress() {
    return progress;
  }

  @Override
  public void apply(Configuration configuration, List<ItemRecord> changed, Progress reached) {
    apply(configuration, changed, new BitSet(), reached);
  }

  @Override
  public void apply(
      Configuration configuration, List<ItemRecord> changed, BitSet asServed, Progress reached) {
    change(() -> {
      if (configuration.version() != configurationVersion) {
        fields.extendTo(configuration);
        configurationVersion = configuration.version();
      }
      write(changed, asServed);
      progress = reached;
      if (inherited != null && reached.oldest() > 0) {
        inherited.removeTheRest();
        inherited = null;
        // So that no files that it offers hold items which are still to be revised.
        checkpointNow();
      }
      if (node.nanoTime.getAsLong() - upkeepNanos >= BETWEEN_UPKEEP.toNanos()) {
        upkeepAtRest();
      } else {
        forgetReleased();
      }
    });
  }

  private void write(List<ItemRecord> changed, BitSet asServed) throws IOException {
    for (int from = 0, to; from < changed.size(); from = to) {
      to = Math.min(changed.size(), from + RecordIndexer.BATCH);
      List<ItemRecord> decoded = new ArrayList<>(changed.subList(from, to));
      bytesSinceUpkeep +=
          writer.write(
              inherited == null ? decoded : inherited.revise(decoded, asServed.get(from, to)));
      if (bytesSinceUpkeep > BYTES_BETWEEN_UPKEEP) {
        upkeep();
      }
    }
    changesSinceCheckpoint += changed.size();
  }

  /**
   * Makes these files the start of another configuration's index, which a scan of staging then
   * completes. It may only be closed afterwards.
   */
  void bequeathTo(Configuration next) {
    change(() -> {
      verify(inherited == null, "the index is still being built");
      inherited = InheritedItems.markAll(columns, records, fields, next);
      progress = new Progress(0, progress.newest(), progress.logHash());
      upkeep();
    });
  }

  @Override
  public boolean tidy() {
    long before = fields.rewrites();
    change(this::upkeepAtRest);
    return fields.rewrites() != before || retired.waitingAfter(viewSnapshot) > 0;
  }

  /** Runs one step of the writer. */
  private void change(IORunnable step) {
    throwIfFailed();
    try {
      step.run();
    } catch (IOException e) {
      throw fail(new UncheckedIOException(e));
    } catch (RuntimeException e) {
      throw fail(e);
    } catch (InternalError e) {
      throw fail(new IllegalStateException("a mapped file cannot be read", e));
    }
  }

  /** Between generations, which is when a checkpoint can be taken. */
  private void upkeepAtRest() throws IOException {
    upkeepNanos = node.nanoTime.getAsLong();
    if (inherited == null) {
      fields.pending.sweepSome(records);
    }
    upkeep();
    if (upkeepNanos - measuredAt >= BETWEEN_MEASURES.toNanos()) {
      measuredAt = upkeepNanos;
      isLoading = columns.items() - itemsWhenMeasured >= NEW_ITEMS_A_MEASURE_IN_A_LOAD;
      itemsWhenMeasured = columns.items();
      node.bytesByField.put(folder, fields.bytesByField());
    }
    keepCachedIfSearched();
    if (checkpoint == null && isCheckpointDue()) {
      checkpoint = startCheckpoint();
    }
  }

  /** So a second index takes nothing from the one that serves. */
  private void keepCachedIfSearched() {
    if (retired.views().takeWasSearched()) {
      keptUntil = upkeepNanos + KEPT_FOR.toNanos();
    }
    node.keeper.keep(
        folder,
        keptUntil - upkeepNanos > 0
            ? Stream.concat(fields.files(), vectors.files()).toList()
            : List.of());
  }

  private void upkeep() throws IOException {
    bytesSinceUpkeep = 0;
    listBytes = fields.bytes();
    heapBytes = listBytes + records.bytes() + vectors.bytes();
    records.upkeep(node.nanoTime.getAsLong());
    fields.upkeep(node.nanoTime.getAsLong(), node.overlayBudget(heapBytes), records);
    if (checkpoint != null
        && (checkpoint.job().isDone()
            || columns.undoBytes() - undoBytesAtCheckpoint
                > MOST_UNDO_BYTES_FOR_A_CHECKPOINT + columns.bytes() / 4)) {
      finishCheckpoint(checkpoint);
    }
    forgetReleased();
  }

  private void forgetReleased() throws IOException {
    long oldestSnapshot = columns.forgetReleased();
    records.freePlacesBefore(oldestSnapshot);
    long oldestNeeded = Math.min(oldestSnapshot, durableSnapshot);
    retired.removeBefore(Math.min(oldestNeeded, requireNonNullElse(offered.peek(), oldestNeeded)));
    account(
        Math.max(
            columns.bytes() + columns.undoBytes() + heapBytes, node.roomTakenByLists(listBytes)));
  }

  private void account(long bytes) {
    account(bytes, reservedBytes);
  }

  private void account(long bytes, long reserved) {
    node.heldBytes.addAndGet(Math.max(bytes, reserved) - Math.max(accountedBytes, reservedBytes));
    accountedBytes = bytes;
    reservedBytes = reserved;
  }

  @Override
  public void reserve(long bytes, long diskBytes) {
    account(accountedBytes, bytes);
    long lacking = diskBytes == 0 ? 0 : Math.max(0, diskBytes - diskBytes());
    node.reservedDiskBytes.addAndGet(lacking - reservedDiskBytes);
    reservedDiskBytes = lacking;
  }

  @Override
  public long diskBytes() {
    return bytesOfFiles.get();
  }

  private boolean isCheckpointDue() {
    long waited = node.nanoTime.getAsLong() - checkpointedAt;
    if (waited < LEAST_CHECKPOINT_GAP.toNanos()) {
      return false;
    }
    long freed = retired.waitingAfter(durableSnapshot);
    if (freed > 0 && node.disk.isShort()) {
      return true;
    }
    if (columnFiles.savesOnlyChanges()
        && (changesSinceCheckpoint > CHANGES_THAT_ARE_DUE || freed > 0)) {
      return true;
    }
    if (changesSinceCheckpoint > CHANGES_THAT_ARE_DUE
        && waited >= GAP_OF_WHOLE_CHECKPOINTS.toNanos()
        && !isLoading) {
      return true;
    }
    return changesSinceCheckpoint > columns.items() / ITEMS_PER_CHANGE_THAT_IS_DUE
        || freed > LEAST_FILES_WORTH_A_CHECKPOINT + columns.items() / ITEMS_PER_FILE_THAT_IS_DUE
        || (changesSinceCheckpoint + freed > 0 && waited >= MOST_CHECKPOINT_GAP.toNanos());
  }

  private Checkpoint startCheckpoint() throws IOException {
    checkpointedAt = node.nanoTime.getAsLong();
    changesSinceCheckpoint = 0;
    undoBytesAtCheckpoint = columns.undoBytes();
    ByteWriter parts = new ByteWriter(1024);
    ColumnFiles.Saving saving = columnFiles.checkpoint(parts);
    parts.sized(vectors.checkpoint()).varint(progress.oldest()).varint(progress.newest());
    IORunnable saveRecords = records.checkpoint(parts);
    fields.checkpoint(parts);
    parts.fixed64(progress.logHash());
    if (inherited != null) {
      inherited.checkpoint(parts);
    }
    var content = new CheckpointFile.Content(parts.toByteArray(), fields.usedFilters());
    Job<byte[]> job =
        Job.start(
            node.lanes.checkpoints(),
            () -> {
              saving.write().run();
              saving.snapshot().release();
              saveRecords.run();
              CheckpointFile.write(folder, content, node.level.getAsInt());
              return Files.readAllBytes(folder.resolve(CheckpointFile.NAME));
            });
    return new Checkpoint(saving.snapshot().number(), progress.oldest(), namedFiles(), job);
  }

  private NamedFiles namedFiles() {
    NamedFiles files = new NamedFiles();
    records.nameFiles(files);
    columnFiles.nameFiles(files);
    vectors.nameFiles(files);
    fields.nameFiles(files);
    if (Files.exists(folder.resolve(ColumnarCopy.MARK))) {
      files.add(folder.resolve(ColumnarCopy.MARK));
    }
    return files;
  }

  private void finishCheckpoint(Checkpoint begun) throws IOException {
    checkpoint = null;
    begun.job().await();
    durableSnapshot = begun.snapshot();
  }

  @Override
  public void save() {
    change(this::checkpointNow);
  }

  private void checkpointNow() throws IOException {
    if (checkpoint != null) {
      finishCheckpoint(checkpoint);
    }
    if (failure == null) {
      finishCheckpoint(startCheckpoint());
    }
  }

  @Override
  public IndexFiles.Source offerFiles() {
    change(() -> checkpoint = checkpoint == null ? startCheckpoint() : checkpoint);
    Checkpoint latest = requireNonNull(checkpoint);
    offered.add(latest.snapshot());
    return new OfferedFiles(
        folder,
        origin,
        latest,
        accountedBytes,
        node.cachedLogBytes(),
        () -> !closed,
        () -> offered.remove(latest.snapshot()),
        this::fail);
  }

  /** Every ordinal is below this. */
  int ordinalLimit() {
    return columns.items();
  }

  /** Reads records for a copy. Damage in them fails this index, as it would in a search. */
  void readRecords(Consumer<RecordStore> reading) {
    change(() -> reading.accept(records));
  }

  @Override
  public long heldBytes() {
    return accountedBytes;
  }

  @Override
  public IndexView openView() {
    throwIfFailed();
    verify(progress.isExact(), "a view needs exact progress, not %s", progress);
    Snapshot snapshot = columns.snapshot();
    viewSnapshot = snapshot.number();
    return new ColumnarView(
        progress.newest(),
        snapshot,
        records,
        fields.view(),
        vectors.view(snapshot),
        retired.views(),
        this::fail);
  }

  private RuntimeException fail(RuntimeException cause) {
    failure = cause;
    return cause;
  }

  private void throwIfFailed() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw new IllegalStateException("the index in " + folder + " has failed", cause);
    }
  }

  @Override
  public void close() {
    closed = true;
    try {
      IOUtils.close(this::saveForClosing, this::closeParts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void saveForClosing() throws IOException {
    checkpointNow();
    if (failure == null) {
      retired.removeBefore(Math.min(columns.forgetReleased(), durableSnapshot));
    }
  }

  private void closeParts() throws IOException {
    node.openIndexes.decrementAndGet();
    reserve(0, 0);
    account(0);
    node.bytesByField.remove(folder);
    node.keeper.keep(folder, List.of());
    IOUtils.close(fields, records, retired, vectors, columns::close);
  }
}
