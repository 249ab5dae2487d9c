package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.consensus.StateMachine;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Schedule;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.ParentChange;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.rules.WriteRules.Decision;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.ShardState;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a shard: the state machine that applies {@link WriteRules} to its rows. The step
 * that applies a write also makes its notice and indexes its debts, so no crash falls between them.
 */
public final class Shard implements StateMachine<List<ByteString>> {

  /** The stores of fewer rows stay in the page cache, so a replay onto them is quick. */
  private static final long LEAST_COLD_ROWS = 1_000_000;

  final Rows rows;
  final ChangeLog changes;
  final DebtIndex debts;
  final LinkIndex links;
  final ShardLetters letters;
  final KeyValueStore store;
  final StoredValues values;

  final SideKeys sideKeys;
  final WriterWindows writers;
  final SplitState splits;

  private static final Version LOWEST = Version.of(0);

  private final Environment env;
  private final WriteBack writeBack;
  private final CarriedRows carried;
  private final ReadAhead reader;
  private final ReadAhead liveReader;

  /** Bulk rows are read before they are paced, so live writes must not queue behind them. */
  private final ReadAhead bulkReader;

  private final LogHash logHash;
  private final ListedChanges listed;
  private final OversizedValues oversized;
  private final PlainValues plainValues;
  private final StorePurge purge;
  private final LongSupplier cacheBytes;
  private @Nullable Configuration configuration;
  private List<GroupSpec> linkedGroups = List.of();

  /** The entry that was last read ahead for, until it is applied. */
  private @Nullable DecodedEntry readFor;

  private boolean linksUpgraded;
  private long[] surplusByBatch = new long[0];
  private long[] changesByBatch = new long[0];
  private boolean closed;
  private long appliedIndex;
  private long items;
  private long livingRows;
  private long livingRowsWhenTaken;

  /**
   * @param first the state to begin with if the store is empty
   * @param cacheBytes this shard's share of the heap for rows
   */
  public Shard(
      Environment env,
      KeyValueStore store,
      ShardState first,
      Executor worker,
      LongSupplier cacheBytes) {
    byte[] stored = store.get(ShardFormat.STATE_KEY);
    ShardState state = stored == null ? first : ShardFormat.stateOf(stored);
    this.splits = new SplitState(state.getLineage());
    byte[] index = store.get(StateMachine.appliedIndexKey());
    this.env = env;
    this.store = store;
    RowCache cache = new RowCache(env.heapBytes(), env.loop().random());
    this.cacheBytes = () -> Math.min(cacheBytes.getAsLong(), cache.largestBudget());
    this.appliedIndex = index == null ? 0 : Longs.fromByteArray(index);
    this.items = state.getItems();
    this.linksUpgraded = state.getLinksUpgraded();
    if (!state.getConfiguration().isEmpty()) {
      adopt(Configuration.decode(state.getConfiguration()));
    }
    this.livingRows = state.hasLivingRows() ? state.getLivingRows() : estimateLivingRows(state);
    this.livingRowsWhenTaken = livingRows;
    this.changes = new ChangeLog(state.getSequence(), env.heapBytes(), env.disk(), this.cacheBytes);
    this.listed = new ListedChanges(store, state.getSequence());
    this.logHash = new LogHash(state.getLogHash(), env.loop().random().nextLong());
    this.values = new StoredValues(store, env.heapBytes(), env.loop().random());
    Counter readsOnLoop = env.meters().counter("freshet.staging.loop.reads");
    this.rows = new Rows(store, values, changes, cache, readsOnLoop);
    this.carried = new CarriedRows(rows, splits, this.cacheBytes);
    this.reader = readerTelling(_ -> {});
    this.liveReader = readerTelling(id -> carried.noteRead(id, /* forBulk= */ false));
    this.bulkReader = readerTelling(id -> carried.noteRead(id, /* forBulk= */ true));
    this.sideKeys = new SideKeys(store, readsOnLoop);
    this.writers = new WriterWindows(sideKeys, () -> this.cacheBytes.getAsLong() / 8);
    this.links = new LinkIndex(sideKeys);
    this.letters = new ShardLetters(sideKeys);
    this.debts = new DebtIndex(sideKeys, state.getDebtsMap(), env.loop().nanoTime());
    this.writeBack = new WriteBack(env.loop(), worker, store, this::takeChanges);
    this.oversized = new OversizedValues(state);
    oversized.measure(this, env.loop(), worker);
    this.plainValues = new PlainValues(this, env, state);
    plainValues.pack(worker);
    this.purge = new StorePurge(this, env, worker);
    if (state.getFormat() < ShardFormat.FIRST_WITH_SOUND_DEBTS && mayHaveLostAGroup()) {
      debts.mend(store);
    }
  }

  private ReadAhead readerTelling(Consumer<ItemId> onRowRead) {
    return new ReadAhead(env, store, values, rows, cacheBytes, onRowRead);
  }

  private long estimateLivingRows(ShardState state) {
    Configuration current = configuration;
    return current == null
        ? 0
        : LivingRows.estimate(
            store, row -> makesAnItem(row.cell(current.owner())), items, state.getSequence());
  }

  public Rows rows() {
    return rows;
  }

  public CarriedRows carried() {
    return carried;
  }

  public ChangeLog changes() {
    return changes;
  }

  public DebtIndex debts() {
    return debts;
  }

  public LinkIndex links() {
    return links;
  }

  public ShardLetters letters() {
    return letters;
  }

  public KeyValueStore store() {
    return store;
  }

  public SplitState splits() {
    return splits;
  }

  public LogHash logHash() {
    return logHash;
  }

  public OversizedValues oversized() {
    return oversized;
  }

  public long sequence() {
    return changes.head();
  }

  /** Its store may then be gone, though its leader has yet to notice that it no longer leads. */
  public boolean isClosed() {
    return closed;
  }

  public long items() {
    return items;
  }

  /** Its items, and the rows that wait for their owner's value. An index holds both. */
  public long livingRows() {
    return Math.max(items, livingRows);
  }

  public long configurationVersion() {
    return configuration == null ? 0 : configuration.version();
  }

  public @Nullable Configuration configuration() {
    return configuration;
  }

  /** Those whose links and cells it keeps current, which includes those of a second index. */
  public List<GroupSpec> linkedGroups() {
    return linkedGroups;
  }

  /** One of those; null for any other group. */
  public @Nullable GroupSpec linkedGroup(int id) {
    return linkedGroups.stream().filter(group -> group.id() == id).findAny().orElse(null);
  }

  /** Whether it has data of an earlier release, whose links the next entry must take over. */
  public boolean awaitsUpgrade() {
    return configuration != null && !linksUpgraded;
  }

  public List<GroupSpec> groups() {
    return configuration == null ? List.of() : configuration.groups();
  }

  /** By how many bytes a batch of the last entry rewrote more than so many changes usually do. */
  public long surplusOfBatch(int batch) {
    return surplusByBatch[batch];
  }

  /** How many sequences a batch of the last entry took. */
  public long changesOfBatch(int batch) {
    return changesByBatch[batch];
  }

  /** The row with every value; {@link Row#EMPTY} if there is none. */
  public Row wholeRow(ItemId id) {
    return rows.get(id).whole();
  }

  /**
   * Whether rows change faster than the store takes them, so that writers must wait. If so, a
   * write-back is on its way, also where the budget has shrunk since the last entry.
   */
  public boolean isBehindOnWriteBack() {
    boolean behind = changedBytes() > cacheBytes.getAsLong();
    if (behind) {
      writeBack.request();
    }
    return behind;
  }

  /** Whether even light sources and the fan-outs of bans must wait for the store. */
  public boolean isFarBehindOnWriteBack() {
    return isFull() || changedBytes() > cacheBytes.getAsLong() * 5 / 4;
  }

  /** A leader throttles first, so this stops only a replica whose store is the slower, or fails. */
  @Override
  public boolean isFull() {
    return isBehindOnWriteBack()
        && (writeBack.isFailing() || changedBytes() > cacheBytes.getAsLong() * 3 / 2);
  }

  @Override
  public long costlyChanges() {
    return livingRows() < LEAST_COLD_ROWS ? 0 : sequence();
  }

  private long changedBytes() {
    return rows.changedBytes() + sideKeys.changedBytes();
  }

  @Override
  public CompletableFuture<?> readAhead(ByteString entry) {
    DecodedEntry decoded = DecodedEntry.of(entry);
    readFor = decoded;
    carried.takeFrom(decoded.entry());
    return new BatchNeeds(this, reader).read(decoded.entry().getBatchesList(), decoded.changes());
  }

  /** Reads what a batch needs, before it is proposed. */
  public CompletableFuture<?> readAhead(Batch batch, List<Change> changes) {
    return new BatchNeeds(this, batch.getBulk() ? bulkReader : liveReader)
        .read(List.of(batch), List.of(changes));
  }

  /** Reads what an answer needs. It fails if the replica has closed meanwhile. */
  public CompletableFuture<Void> readAhead(List<Need> needs) {
    return reader
        .read(needs)
        .thenRun(() -> {
          if (closed) {
            throw new UnavailableException("the replica is closed");
          }
        });
  }

  /** The same for a page of {@link DebtIndex#owing}. */
  public CompletableFuture<Void> readAheadOwing(
      int group, boolean bulk, @Nullable ItemId after, int limit) {
    Supplier<?> reading = debts.readerOfOwing(group, bulk, after, limit);
    return reading == null
        ? completedFuture(null)
        : bulkReader.onWorker(reading).thenCompose(_ -> readAhead(List.of()));
  }

  /** Gives each batch's decisions, encoded. */
  @Override
  public List<ByteString> apply(long index, ByteString encoded) {
    DecodedEntry decoded = decode(encoded);
    LogEntry entry = decoded.entry();
    logHash.add(entry, encoded, sequence() + 1);
    long now = env.loop().nanoTime();
    long budget = cacheBytes.getAsLong();
    Edition edition = ShardFormat.editionOf(entry);
    if (edition.isSince04() && !linksUpgraded) {
      upgradeLinks();
    }
    if (!entry.getConfiguration().isEmpty()) {
      configure(Configuration.decode(entry.getConfiguration()), now);
    }
    boolean hadLeftovers = splits.lineage().hasLeftoverItems();
    Conflicts conflicts = new Conflicts();
    Rewrites rewrites = new Rewrites(rows, edition);
    surplusByBatch = new long[entry.getBatchesCount()];
    changesByBatch = new long[entry.getBatchesCount()];
    List<ByteString> decisions = new ArrayList<>(entry.getBatchesCount());
    for (Batch batch : entry.getBatchesList()) {
      long surplusBefore = rows.surplusBytes();
      long sequenceBefore = sequence();
      if (batch.hasSplit()) {
        new SplitApplier(this, now).apply(batch.getSplit());
        rows.shrinkTo(budget);
      } else if (batch.getSplits() < splits.handovers()) {
        decisions.add(SplitState.MOVED);
        continue;
      }
      ByteWriter out = new ByteWriter(8 * batch.getCount());
      new BatchApplier(this, env, batch, edition, rewrites, now)
          .apply(
              decoded.changes().get(decisions.size()),
              budget,
              decision -> ChangeCodec.write(out, conflicts.bounded(decision)));
      batch.getWritersList().forEach(writers::merge);
      if (batch.hasLinks()) {
        new LinkApplier(this, edition, now).apply(batch.getLinks(), out);
        rows.shrinkTo(budget);
      }
      if (batch.hasLetters()) {
        letters.apply(batch.getLetters(), out);
      }
      surplusByBatch[decisions.size()] = rows.surplusBytes() - surplusBefore;
      changesByBatch[decisions.size()] = sequence() - sequenceBefore;
      decisions.add(out.toByteString());
    }
    appliedIndex = index;
    if (hadLeftovers && !splits.lineage().hasLeftoverItems()) {
      compactFrom(requireNonNull(splits.bound()).getFirstHash());
    }
    if (changedBytes() > budget * 2 / 3 || sideKeys.changedBytes() > budget / 4) {
      writeBack.request();
    }
    return decisions;
  }

  @Override
  public CompletableFuture<Void> writeBack() {
    return writeBack.request();
  }

  @Override
  public CompletableFuture<Void> close() {
    closed = true;
    return writeBack.close().thenRun(changes::close);
  }

  private DecodedEntry decode(ByteString encoded) {
    DecodedEntry kept = readFor;
    if (kept == null || !kept.encoded().equals(encoded)) {
      return DecodedEntry.of(encoded);
    }
    readFor = null;
    return kept;
  }

  public StorePurge purge() {
    return purge;
  }

  /** As {@link KeyValueStore#compact}, on a worker of its own. */
  CompletableFuture<Boolean> compact(byte[] from, byte[] to) {
    return Futures.supply(
        env.loop(),
        env.workers().serial("staging-compact"),
        () -> {
          store.compact(from, to);
          return true;
        });
  }

  /** Frees the room of the rows that a split took. If this fails, later compactions do it. */
  private void compactFrom(int hash) {
    byte[] firstRow = RowKeys.firstWithHash(RowKeys.firstRow(), hash);
    byte[] firstValue = RowKeys.firstWithHash(RowKeys.firstLargeValue(), hash);
    var _ =
        writeBack
            .request()
            .thenCompose(_ -> compact(firstRow, RowKeys.pastLastRow()))
            .thenCompose(_ -> compact(firstValue, RowKeys.pastLastLargeValue()));
  }

  private void configure(Configuration next, long now) {
    if (next.version() > configurationVersion()) {
      keepLinksOf(next);
      skipSequence(now);
    }
  }

  /** Earlier releases lost links and bans of a group that was removed and came back. */
  private void upgradeLinks() {
    linksUpgraded = true;
    if (configuration != null) {
      keepLinksOf(configuration);
    }
    if (mayHaveLostAGroup()) {
      linkedGroups.forEach(this::needsBackfill);
    }
  }

  /** Only a second index removes one. */
  private boolean mayHaveLostAGroup() {
    return configuration != null && configuration.index() > 0;
  }

  private void keepLinksOf(Configuration next) {
    Set<Integer> known = linkedGroups.stream().map(GroupSpec::id).collect(Collectors.toSet());
    adopt(next);
    linkedGroups.stream()
        .filter(group -> sequence() > 0 && !known.contains(group.id()))
        .forEach(this::needsBackfill);
  }

  void needsBackfill(GroupSpec linked) {
    links.needsBackfill(linked.id(), linksUpgraded ? Longs.toByteArray(sequence()) : new byte[0]);
  }

  /** Takes a sequence that changes no item. */
  void skipSequence(long now) {
    Configuration current = requireNonNull(configuration);
    changes.append(
        new byte[0], 0, current.owner(), Version.of(current.version()), List.of(), List.of(), now);
  }

  private void adopt(Configuration next) {
    configuration = next;
    linkedGroups =
        linksUpgraded
            ? Parents.linkedGroups(next)
            : next.groups().stream().filter(group -> group.link() != null).toList();
  }

  /** Stores what the rules have decided of a change. */
  void keep(
      Rows.Held held, Change change, Decision decision, boolean bulk, Edition edition, long now) {
    if (edition.isSince04() && change instanceof Change.Rederive) {
      indexLink(held, change.group());
    }
    if (!bulk && debts.hasBulk(change.group())) {
      // Even if it changes nothing, this write is served only once that debt is paid.
      debts.relist(held.id, held.row, specOf(change.group()), false, now);
    }
    Row changed = decision.row();
    if (changed != null) {
      indexLinks(held, changed, bulk, edition);
      commit(
          held,
          changed,
          bulk && (edition.isSince06() || !Parents.isParent(held.id)),
          decision.touched(),
          changed.isDeleted() ? requireNonNull(configuration).owner() : change.group(),
          edition.isSince07()
              ? noticedAt(changed, change.group(), decision)
              : requireNonNull(decision.version()),
          now);
    }
  }

  /**
   * Gives a group's first value the next sequence and its notice. The row lacks the value until
   * {@link #keepFirstValues}, and nothing else may change the shard meanwhile.
   *
   * @param noted the item's cells that wait for that, to which this one is added
   */
  void noteFirstValue(Rows.Held held, List<Cell> noted, Cell cell, long now) {
    oversized.note(held.id, cell);
    items += cell.group() == requireNonNull(configuration).owner() ? 1 : 0;
    long previous = noted.isEmpty() ? held.row.sequence() : noted.getLast().changedAt();
    noted.add(rows.logFirstValue(held.id, previous, cell, now));
  }

  /**
   * @param noted by rising group
   */
  void keepFirstValues(Rows.Held held, List<Cell> noted) {
    Row after = held.row.withAll(noted);
    livingRows += LivingRows.added(held.id, held.row, after);
    rows.replace(held, after);
  }

  /**
   * A sender is answered in the versions of its own group and life. A notice has those of the row,
   * which only rise, and on a tombstone it names the owner group.
   */
  private Version noticedAt(Row changed, int group, Decision decision) {
    Version own =
        changed.isDeleted()
            ? changed.deletedAt()
            : group == requireNonNull(configuration).owner() ? decision.version() : null;
    return own != null ? own : LOWEST;
  }

  /** Gives a row's change the next sequence and its notice. */
  void commit(Rows.Held before, Row after, int group, Version version, long now) {
    commit(before, after, false, after.cellsChangedAfter(sequence()), group, version, now);
  }

  private void commit(
      Rows.Held before,
      Row after,
      boolean bulk,
      List<Cell> touched,
      int group,
      Version version,
      long now) {
    if (after.isDeleted() || before.row.isDeleted()) {
      Stream.concat(before.row.cells().stream(), after.cells().stream())
          .map(Cell::group)
          .distinct()
          .forEach(id -> index(before.id, indexed(before.row, id), indexed(after, id), bulk, now));
    } else {
      for (Cell cell : touched) {
        index(before.id, before.row.cell(cell.group()), cell, bulk, now);
      }
    }
    livingRows += LivingRows.added(before.id, before.row, after);
    rows.set(before, after, touched, group, version, now);
  }

  /** Nobody works off a tombstone's debts, until a new item inherits them. */
  private static Cell indexed(Row row, int group) {
    return row.isDeleted() ? row.cell(group).withOwed(null) : row.cell(group);
  }

  /** A backfill indexes a link before it reads the parent, even if the row need not change. */
  private void indexLink(Rows.Held held, int group) {
    GroupSpec linked = linkedGroup(group);
    if (linked != null) {
      links.move(held.id, null, Parents.of(held.row, linked, held));
    }
  }

  void indexLinks(Rows.Held before, Row after, boolean bulk, Edition edition) {
    if (Parents.isParent(before.id)) {
      GroupSpec group = requireNonNull(configuration).group(Parents.groupOf(before.id));
      if (group != null && group.many()) {
        // A child's own row is spread by its connector.
        return;
      }
      GroupSpec linked = edition.isSince05() ? linkedGroup(Parents.groupOf(before.id)) : null;
      ParentChange change =
          linked == null
              ? ParentChange.EDIT
              : ParentChange.between(
                  edition.isSince06() ? requireNonNull(configuration).schedule() : Schedule.ALWAYS,
                  linked,
                  before.row,
                  after,
                  before);
      // The shard that this one was split from may still be spreading the same values, and a token
      // of
      // this shard would not wait for that.
      boolean hasMoved = before.row.sequence() <= splits.lineage().getOpenedAt();
      if (change != ParentChange.NONE || hasMoved) {
        boolean hurries = !bulk && (change == ParentChange.BAN || edition.isSince06());
        links.parentChanged(before.id, after.sequence(), hurries ? change : ParentChange.EDIT);
      }
      return;
    }
    for (GroupSpec linked : linkedGroups) {
      if (after.isDeleted() || after.cell(linked.id()).changedAt() == after.sequence()) {
        links.move(
            before.id, Parents.of(before.row, linked, before), Parents.of(after, linked, before));
      }
    }
  }

  /** Keeps the debts, the large values and the count of items in step with one cell's change. */
  private void index(ItemId id, Cell was, Cell is, boolean bulk, long now) {
    Configuration current = requireNonNull(configuration);
    int group = is.group();
    if (was.owed() != null || is.owed() != null) {
      if (!Parents.isParent(id)) {
        debts.update(id, was, is, specOf(group), group == current.owner(), bulk, now);
      } else if (Parents.groupOf(id) == group) {
        // A first hop's parent has a cell of the second hop too, which nobody pays.
        debts.updateParent(id, is, bulk, now);
      }
    }
    indexValue(id, was, is);
    if (group == current.owner()) {
      items += (makesAnItem(is) ? 1 : 0) - (makesAnItem(was) ? 1 : 0);
    }
  }

  private void indexValue(ItemId id, Cell was, Cell is) {
    oversized.note(id, is);
    if (isLarge(was) && !isLarge(is)) {
      sideKeys.remove(RowKeys.largeValue(id, is.group()));
    }
  }

  /** Null if the group is in neither index, and no rollback can bring it back. */
  private @Nullable GroupSpec specOf(int group) {
    Configuration current = requireNonNull(configuration);
    GroupSpec spec = current.group(group) != null ? current.group(group) : linkedGroup(group);
    Configuration previous = current.transition().previous();
    return spec != null || previous == null ? spec : previous.group(group);
  }

  private static boolean makesAnItem(Cell owner) {
    return owner.version() != null && !owner.isWithdrawn();
  }

  private static boolean isLarge(Cell cell) {
    return cell.isLeftOut() || cell.carriesLargeValue();
  }

  static Change.@Nullable WriterSeq writerSeqOf(Change change) {
    return switch (change) {
      case Change.Expect expect -> expect.once();
      case Change.Add add -> add.once();
      case Change.Patch patch -> patch.once();
      default -> null;
    };
  }

  private WriteBack.Changes takeChanges() {
    writers.save();
    // Values that were spilled, or rewritten many times, must not reserve as much outside the heap.
    long bytes = Math.min(changedBytes(), cacheBytes.getAsLong());
    ShardState.Builder state =
        ShardState.newBuilder()
            .setFormat(ShardFormat.writtenAt(env.level()))
            .setSequence(sequence())
            .setItems(items)
            .setLivingRows(livingRows())
            .setLinksUpgraded(linksUpgraded)
            .setLogHash(logHash.state())
            .putAllDebts(debts.counts());
    oversized.saveTo(state);
    plainValues.saveTo(state);
    if (configuration != null) {
      state.setConfiguration(configuration.encode());
    }
    if (splits.lineage().getSerializedSize() > 0) {
      state.setLineage(splits.lineage());
    }
    // Side keys come first: a large value that was removed and then written again must end up
    // stored.
    List<KeyValueStore.Write> first = sideKeys.takeChanged();
    first.add(
        new KeyValueStore.Write(StateMachine.appliedIndexKey(), Longs.toByteArray(appliedIndex)));
    first.add(new KeyValueStore.Write(ShardFormat.STATE_KEY, state.build().toByteArray()));
    OutgoingRows outgoing = rows.takeChanged(listed, livingRows(), cacheBytes.getAsLong());
    boolean isLoad = 2 * (livingRows - livingRowsWhenTaken) > outgoing.count();
    livingRowsWhenTaken = livingRows;
    return new WriteBack.Changes(
        first,
        () -> splits.withoutDropped(outgoing.nextPiece()),
        bytes,
        isLoad,
        () -> {
          rows.markStored();
          sideKeys.markStored();
          rows.shrinkLogTo(cacheBytes.getAsLong());
        });
  }
}
