package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.consensus.NotLeaderException;
import io.freshet.consensus.Replica;
import io.freshet.consensus.Urgency;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.wire.Split;
import io.freshet.model.Change;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.StepTimer;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.links.LinkWork;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.shard.ShardFormat;
import io.freshet.staging.shard.SplitState;
import io.freshet.staging.tick.CommitTick;
import io.freshet.staging.wire.Lineage;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.Noticed;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.Released;
import io.freshet.staging.wire.Standing;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a replica does while it leads its shard: it admits writes to the log, and passes the notices
 * to an assembler. One entry is in flight at a time, and a busy shard's wait for the {@link
 * CommitTick}.
 */
public final class ShardLeader {
  private static final Duration NOTICE_REPEAT = Duration.ofMillis(250);

  /** Unread writes, takedowns, live writes, fan-outs and bulk rows wait apart. */
  private static final int LANES = 5;

  private final Environment env;
  private final ClusterView cluster;
  private final int number;
  private final Replica<Shard, List<ByteString>> replica;
  private final Shard shard;
  private final UnreadWrites unread;
  private final RecentAnswers recentAnswers;
  private final Admission admission;
  private final Backlog backlog;
  private final RightOfWay rightOfWay;
  private final AssemblerChoice assemblerChoice;
  private final BulkRate bulkRate;
  private final LoadWatch load;
  private final LateCopies lateCopies = new LateCopies();
  private final OldestUnspread oldestUnspread;
  private final CommitTick commitTick;
  private final LinkWork links;
  private final Crowding crowding;
  private final CutProofs cutProofs;
  private final StepTimer queueTimes;
  private final StepTimer commitTimes;
  final long headWhenElected;
  private final long electedAtNanos;
  private long released;
  private long indexed;
  private long largeBanThrough;
  private long noticedAtNanos;
  private boolean proposing;
  private boolean isFilling;
  private Loop.@Nullable Timer wake;
  private long wakeAtNanos;
  private boolean resigned;

  public ShardLeader(
      Environment env,
      ClusterView cluster,
      int number,
      Replica<Shard, List<ByteString>> replica,
      Shard shard,
      LinkWork links,
      Crowding crowding,
      IntSupplier partsOfTheQueues,
      LongConsumer cutCurrentAsOf) {
    this.crowding = crowding;
    this.links = links;
    this.env = env;
    this.cluster = cluster;
    this.number = number;
    this.replica = replica;
    this.shard = shard;
    this.oldestUnspread = new OldestUnspread(shard);
    LongSupplier laneBytes =
        () ->
            Math.max(
                1 << 16,
                env.bytesFor(HeapShare.WAITING_WRITES)
                    / LANES
                    / Math.max(1, partsOfTheQueues.getAsInt()));
    this.unread = new UnreadWrites(shard, laneBytes);
    this.recentAnswers = new RecentAnswers(env.loop());
    this.electedAtNanos = env.loop().nanoTime();
    this.commitTick = new CommitTick(env);
    this.rightOfWay = new RightOfWay(electedAtNanos);
    this.backlog =
        new Backlog(Limits.of(env, requireNonNull(cluster.map()), number), electedAtNanos);
    this.admission = new Admission(laneBytes, backlog);
    this.assemblerChoice = new AssemblerChoice(env.self(), electedAtNanos);
    this.bulkRate = new BulkRate(env.workers().cores(), electedAtNanos);
    this.load = new LoadWatch(shard.livingRows(), electedAtNanos);
    this.cutProofs =
        new CutProofs(
            env.loop(),
            () -> replica.readBarrier().thenApply(_ -> shard.sequence()),
            this::servedThrough,
            cutCurrentAsOf);
    this.queueTimes = StepTimer.ofChanges(env, "queue");
    this.commitTimes = StepTimer.ofChanges(env, "commit");
    this.headWhenElected = shard.sequence();
    notifyAssembler(true);
  }

  LinkWork links() {
    return links;
  }

  public Shard shard() {
    return shard;
  }

  public boolean leads(Replica<Shard, List<ByteString>> current) {
    return replica.equals(current) && replica.isLeader() && shard.equals(replica.machine());
  }

  /** Goes on with a write once its rows are in memory, unless a copy of it has its answer. */
  public CompletableFuture<WriteReply> afterReading(
      WriteRequest request, Function<List<Change>, CompletableFuture<WriteReply>> next) {
    return recentAnswers.answer(
        request,
        () ->
            unread.afterReading(
                request,
                changes ->
                    resigned || !leads(replica)
                        ? completedFuture(redirect())
                        : next.apply(changes)));
  }

  public CompletableFuture<WriteReply> write(WriteRequest request) {
    Configuration configuration = configuration();
    IndexWork work =
        configuration != null && env.has(Defence.BULK_PACING)
            ? IndexWork.of(request.getBatch(), configuration)
            : IndexWork.NONE;
    CompletableFuture<WriteReply> reply = admission.offer(request, work, env.loop().nanoTime());
    if (!reply.isDone() && (!request.getBatch().getBulk() || request.getUrgent() > 0)) {
      commitTick.arrived(request, env.loop().nanoTime());
    }
    if (isOrdinary(request)) {
      var _ =
          reply.thenAccept(answer -> {
            if (!answer.getThrottled().isEmpty()) {
              rightOfWay.refused(env.loop().nanoTime());
            }
          });
    }
    proposeNext();
    return reply;
  }

  CompletableFuture<Void> readBarrier() {
    return replica.readBarrier();
  }

  /** The newest configuration that the next entry will apply under. */
  public long configurationVersion() {
    Configuration newer = newerConfiguration();
    return newer != null ? newer.version() : shard.configurationVersion();
  }

  /** That configuration itself; null before the first. */
  public @Nullable Configuration configuration() {
    Configuration newer = newerConfiguration();
    return newer != null ? newer : shard.configuration();
  }

  /** The cut, as far as this leader has heard. */
  public long released() {
    return released;
  }

  /** Searches show the changes up to this sequence, and a parent's with all its items. */
  private long servedThrough() {
    long through = Math.min(released, links.copiesServedThrough(released));
    for (long unspread : oldestUnspread.byGroup().values()) {
      through = Math.min(through, unspread - 1);
    }
    return through;
  }

  /** Says whether the shard is a split's child that is still far behind its parent. */
  public void setFilling(boolean fills) {
    isFilling = fills;
  }

  private boolean isInAFirstLoad() {
    Configuration current = configuration();
    return current != null && current.restoring().isFirstLoad();
  }

  /** A new assembler names none at first, which must not make the builder fetch the store. */
  private void spareTheBuilder(String address) {
    if (!isInAFirstLoad() || load.seemsOver(env.loop().nanoTime())) {
      replica.leaveOut(null);
    } else if (!address.isEmpty()) {
      replica.leaveOut(new NodeId(address));
    }
  }

  public void released(Released report) {
    long cut = report.getSequence();
    spareTheBuilder(report.getBuilder());
    if (report.getHasStraggler()) {
      load.heldBack(env.loop().nanoTime());
    }
    boolean resumesBulk = bulkRate.noteStraggler(report.getHasStraggler(), env.loop().nanoTime());
    if (report.hasIsIndexing()) {
      backlog.heard(report.getIsIndexing());
    }
    assemblerChoice.heard(cut > released);
    released = Math.max(released, cut);
    lateCopies.released(released);
    cutProofs.prove();
    // At the pace of a lone copy, a slower second one would never reach the cut again.
    indexed(report.hasSecondCopy() ? Math.min(cut, report.getSecondCopy()) : cut);
    if (resumesBulk) {
      proposeNext();
    }
  }

  /**
   * Search holds the changes up to here. It is ahead of the cut only while the keepers are away.
   */
  public void indexed(long sequence) {
    if (sequence > indexed) {
      backlog.heard(/* canMove= */ true);
      indexed = sequence;
      backlog.cutIs(sequence, env.loop().nanoTime());
      proposeNext();
    }
  }

  public void tick() {
    long now = env.loop().nanoTime();
    admission.expire(now);
    recentAnswers.forgetOld();
    cutProofs.tick();
    backlog.noteFirstLoad(isInAFirstLoad());
    backlog.tick();
    bulkRate.adjust(crowding.of(number), backlog.targets().isBesideLive(now), now);
    links.step();
    proposeNext();
    assemblerChoice.tick(shard.sequence() > released, now);
    // Repeating the notice makes up for a lost one, and keeps the assembler at its work.
    if (now - noticedAtNanos >= NOTICE_REPEAT.toNanos()) {
      notifyAssembler(false);
    }
  }

  public void resign() {
    resigned = true;
    links.stop();
    admission.answerAll(redirect());
  }

  /** A change of a parent, of this age, has reached all its items here. */
  public void tookLateCopies(int group, long ageNanos) {
    if (shard.sequence() > released) {
      lateCopies.add(group, shard.sequence(), env.loop().nanoTime() - ageNanos);
    }
  }

  public int number() {
    return number;
  }

  Standing standing() {
    long now = env.loop().nanoTime();
    Lineage lineage = shard.splits().lineage();
    Standing.Builder standing =
        Standing.newBuilder()
            .setLeader(env.self().address())
            .setSequence(shard.sequence())
            .setReleased(released)
            // It may have applied what it took over late, in a replay or a catch-up.
            .setUndated(released < headWhenElected)
            .setItems(Math.max(0, shard.items() - lineage.getLeftoverItems()))
            .addAllOversized(shard.oversized().largest())
            .setConfiguration(shard.configurationVersion());
    Map<Integer, Long> unserved = new HashMap<>();
    if (released < shard.changes().tail()) {
      // Unreleased changes that the log of changes does not hold could be of any group.
      long age = unreleasedNanos(released + 1, now);
      shard.groups().forEach(group -> unserved.put(group.id(), age));
    }
    for (long sequence = Math.max(released, shard.changes().tail()) + 1;
        sequence <= shard.sequence();
        sequence++) {
      unserved.putIfAbsent(shard.changes().entry(sequence).group(), unreleasedNanos(sequence, now));
    }
    lateCopies.age(unserved, now);
    oldestUnspread
        .byGroup()
        .forEach((group, sequence) -> {
          standing.setUndated(standing.getUndated() || sequence <= headWhenElected);
          unserved.merge(
              group, now - shard.changes().dateNanos(sequence, electedAtNanos), Math::max);
        });
    for (GroupSpec group : shard.groups()) {
      long behind = links.backfillNanos(group.id());
      standing
          .putUnservedNanos(group.id(), Math.max(behind, unserved.getOrDefault(group.id(), 0L)))
          .putOwed(group.id(), shard.debts().owed(group.id()))
          .putOwedNanos(group.id(), shard.debts().oldestNanos(group.id(), now));
    }
    if (lineage.hasLeftoverItems()) {
      standing.setLeftoverItems(lineage.getLeftoverItems());
    }
    return standing.build();
  }

  /** Until it hears of the cut, it cannot tell that what it took over is unserved. */
  private long unreleasedNanos(long sequence, long nowNanos) {
    long age = nowNanos - shard.changes().dateNanos(sequence, electedAtNanos);
    return released == 0 ? Math.min(age, nowNanos - electedAtNanos) : age;
  }

  /** The cut as far as pacing goes. A new leader has not heard of it yet, and assumes the best. */
  private long paced() {
    return Math.max(indexed, headWhenElected);
  }

  private void proposeNext() {
    if (proposing || resigned || !leads(replica)) {
      return;
    }
    long now = env.loop().nanoTime();
    backlog.cutIs(paced(), now);
    rightOfWay.note(
        admission.hasLargeBanWaiting() || largeBanThrough > paced(), backlog.isLate(now), now);
    Admission.Gates gates = gates(now);
    if (waitsForTick(admission.pacedRows(gates))) {
      return;
    }
    Configuration newer = newerConfiguration();
    ByteString configuration = newer == null ? ByteString.EMPTY : newer.encode();
    List<Admission.Write> writes =
        admission.take(gates, Admission.MOST_BYTES - configuration.size(), now);
    if (writes.isEmpty() && newer == null && !shard.awaitsUpgrade()) {
      return;
    }
    LogEntry.Builder entry = LogEntry.newBuilder();
    entry.setStamp(shard.logHash().stamp()).setConfiguration(configuration);
    writes.forEach(write -> entry.addBatches(write.batch()));
    if (replica.hasLogToSpare()) {
      long taken = writes.stream().mapToLong(Admission.Write::bytes).sum();
      shard.carried().addTo(entry, Admission.MOST_BYTES - configuration.size() - taken);
    }
    boolean isUrgent = writes.stream().anyMatch(write -> write.request().getUrgent() > 0);
    proposing = true;
    long proposedAt = env.loop().nanoTime();
    commitTick.proposed(proposedAt);
    long before = shard.sequence();
    writes.stream()
        .filter(write -> !write.batch().getBulk())
        .forEach(write -> queueTimes.endedSince(write.arrivedNanos()));
    Futures.guard(
        env.loop(),
        replica
            .propose(
                ShardFormat.encode(entry, env.level()),
                isUrgent ? Urgency.URGENT : Urgency.ORDINARY)
            .handle((decisions, failure) -> {
              proposing = false;
              if (failure != null) {
                refuse(writes, Futures.cause(failure));
              } else {
                commitTimes.endedSince(proposedAt);
                acknowledge(writes, decisions, shard.sequence() - before);
                cutProofs.committed(shard.sequence(), proposedAt);
                // In a task of its own, so that the writes already queued on the loop join the next
                // entry.
                env.loop().execute(this::proposeNext);
              }
              return true;
            }));
  }

  private static boolean isOrdinary(WriteRequest request) {
    return !request.getBatch().getBulk() && request.getUrgent() == 0;
  }

  private Admission.Gates gates(long nowNanos) {
    boolean isOpen =
        !backlog.isStuck(nowNanos)
            && !rightOfWay.belongsToBan(nowNanos)
            && !shard.isBehindOnWriteBack();
    boolean isPaced = env.has(Defence.BULK_PACING);
    long fanOutRoom = isOpen ? backlog.roomInAnEntry(Flow.FAN_OUTS) : 0;
    long bulkRoom =
        isOpen ? Math.min(backlog.roomInAnEntry(Flow.BULK), bulkRate.room(nowNanos)) : 0;
    return new Admission.Gates(
        request -> (isOpen || !isPaced) && !backlog.holdsAsLarge(request),
        request -> !backlog.holdsAsRewrite(request) && !shard.isFarBehindOnWriteBack(),
        request ->
            !backlog.holdsAsLarge(request) && (request.getBatch().hasLinks() || !links.isFull()),
        isPaced ? fanOutRoom : Long.MAX_VALUE,
        isPaced ? bulkRoom : Long.MAX_VALUE);
  }

  private boolean waitsForTick(long pacedRows) {
    long now = env.loop().nanoTime();
    if (pacedRows > 0) {
      commitTick.mayTakePaced(pacedRows, admission.hasFanOutWaiting(), now);
    }
    long remaining = commitTick.remainingNanos(now);
    if (wake != null && (remaining == 0 || wakeAtNanos != now + remaining)) {
      wake.cancel();
      wake = null;
    }
    if (remaining > 0 && wake == null) {
      wakeAtNanos = now + remaining;
      wake =
          env.loop()
              .schedule(
                  Duration.ofNanos(remaining),
                  () -> {
                    wake = null;
                    proposeNext();
                  });
    }
    return remaining > 0;
  }

  private void acknowledge(List<Admission.Write> writes, List<ByteString> decisions, long applied) {
    for (int i = 0; i < writes.size(); i++) {
      backlog.applied(shard.sequence(), shard.changesOfBatch(i), shard.surplusOfBatch(i));
    }
    boolean urgent = false;
    for (int i = 0; i < writes.size(); i++) {
      Admission.Write write = writes.get(i);
      if (SplitState.MOVED.equals(decisions.get(i))) {
        write.reply().complete(moved());
        continue;
      }
      load.took(write.batch(), shard.livingRows(), env.loop().nanoTime());
      write
          .reply()
          .complete(
              WriteReply.newBuilder()
                  .setSequence(shard.sequence())
                  .setDecisions(decisions.get(i))
                  .build());
      urgent |= write.request().getUrgent() > 0;
      if (write.batch().getBulk()) {
        largeBanThrough = write.request().getUrgent() > 0 ? shard.sequence() : largeBanThrough;
        bulkRate.took(write.batch().hasLinks() ? 0 : write.batch().getCount());
      }
    }
    if (applied > 0) {
      notifyAssembler(urgent);
      links.step();
    }
  }

  private void refuse(List<Admission.Write> writes, Throwable cause) {
    writes.forEach(_ -> backlog.applied(shard.sequence(), 0, 0));
    for (Admission.Write write : writes) {
      if (cause instanceof NotLeaderException) {
        write.reply().complete(redirect());
      } else {
        write.reply().completeExceptionally(cause);
      }
    }
  }

  private WriteReply redirect() {
    return WriteReply.newBuilder().setRedirect(redirectTo(replica.leader())).build();
  }

  public static Redirect redirectTo(@Nullable NodeId leader) {
    return Redirect.newBuilder().setLeader(leader == null ? "" : leader.address()).build();
  }

  /** The refusal of a write whose sender's map lacks a child. Nothing of it was applied. */
  private static WriteReply moved() {
    return WriteReply.newBuilder().setMoved(true).setThrottled("it is being split").build();
  }

  private @Nullable Configuration newerConfiguration() {
    ClusterMap map = cluster.map();
    // A recovery may have read the shard's configuration already, and would miss a later one.
    Configuration known =
        map == null || env.hasShutOut(map.recovery()) ? null : map.configuration();
    return known != null && known.version() > shard.configurationVersion() ? known : null;
  }

  private void notifyAssembler(boolean hurry) {
    noticedAtNanos = env.loop().nanoTime();
    ClusterMap map = cluster.map();
    List<NodeId> assemblers = map == null ? List.of() : map.placement(number).assemblers();
    Split split = map == null ? null : map.placement(number).split();
    // Until a child is known to be founded, its group may yet be replaced by another.
    if (map == null
        || assemblers.isEmpty()
        || (split != null && split.getStage() == Split.Stage.STAGE_FOUNDING)) {
      return;
    }

    env.rpc()
        .send(
            assemblerChoice.among(assemblers, map),
            StagingMethods.NOTICED,
            Noticed.newBuilder()
                .setShard(number)
                .setSequence(shard.sequence())
                .setHurry(hurry)
                .setLoads(
                    load.isLoading(noticedAtNanos) && crowding.of(number) == Crowding.Searches.FEW)
                .setFills(isFilling)
                .setUnlisted(!map.placement(number).serves())
                .build());
  }
}
