package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.StoreException;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store, its machine and its Raft node, from their start until a copy or a removal ends them. */
final class RunningReplica<M extends StateMachine<R>, R> implements RaftDriver.Host {
  private static final Logger LOG = LoggerFactory.getLogger(RunningReplica.class);

  /**
   * A follower hears of a commit with the next entry, which the leader is waiting for. So it saves
   * and answers that first, and applies a large entry while the leader applies its own. If its disk
   * is slow, the next tick does it.
   */
  private static final int BYTES_APPLIED_AFTER_THE_REPLY = 128 << 10;

  private static final Duration TIME_FOR_THE_REPLY = Duration.ofMillis(1);
  private static final int REQUEST_TICKS = 50;

  /** A large machine's store is synced after so many changes, and no more often than this. */
  private static final int CHANGES_TO_REPLAY = 40_000;

  private static final int TICKS_BETWEEN_SYNCS = 150;

  private record Request(CompletableFuture<?> future, long deadline) {}

  private final Services services;
  private final StoredGroup stored;
  private final Stores.Open store;
  private final M machine;
  private final Runnable onChange;
  private final Consumer<StoreException> onFailedApply;
  private final RaftDriver raft;
  private final CommittedEntries committed;

  /** The machine may be ahead of Raft, which starts again from the checkpoint. */
  private long machineIndex;

  private @Nullable R lastResult;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private int openRequests;
  private long proposedBytes;
  private long ticks;
  private long syncedAtTick;
  private long changesWhenSynced;
  private CompletableFuture<Void> checkpointing = completedFuture(null);
  private @Nullable CompletableFuture<Void> machineClosed;
  private boolean halted;

  /**
   * @param onFailedApply must halt this replica at once
   * @param machineIndex that of the last entry that the machine has applied
   */
  RunningReplica(
      Services services,
      StoredGroup stored,
      Stores.Open store,
      M machine,
      long machineIndex,
      Runnable onChange,
      Consumer<StoreException> onFailedApply) {
    this.onFailedApply = onFailedApply;
    this.services = services;
    this.stored = stored;
    this.store = store;
    this.onChange = onChange;
    this.machineIndex = machineIndex;
    this.machine = machine;
    this.committed = new CommittedEntries(services.loop(), machine, this::applyWaiting);
    this.changesWhenSynced = machine.costlyChanges();
    this.raft = new RaftDriver(services, stored, this);
  }

  M machine() {
    return machine;
  }

  RaftDriver raft() {
    return raft;
  }

  Stores.Open store() {
    return store;
  }

  /** Whether it leads, and its machine has all that was committed before its term. */
  boolean isServing() {
    return raft.isServing() && committed.isEmpty();
  }

  @Override
  public void apply(long index, ByteString entry) {
    // Raft answers an open request right after this call, also on a leader that was deposed. No
    // entry waits while a proposal or a read is open, since only a serving replica opens one.
    if (committed.isEmpty() && (openRequests > 0 || raft.isServing())) {
      applyNow(index, entry);
    } else if (index > machineIndex) {
      committed.add(index, entry);
      if (entry.size() < BYTES_APPLIED_AFTER_THE_REPLY) {
        committed.applyWhileRead();
      } else {
        services
            .log()
            .sync()
            .thenRun(() -> services.loop().schedule(TIME_FOR_THE_REPLY, committed::applyWhileRead));
      }
    }
  }

  private void applyWaiting(long index, ByteString entry) {
    applyNow(index, entry);
    if (!halted && isServing()) {
      onChange.run();
    }
  }

  private void applyNow(long index, ByteString entry) {
    try {
      applyToMachine(index, entry);
    } catch (StoreException e) {
      onFailedApply.accept(e);
    }
  }

  private void applyToMachine(long index, ByteString entry) {
    if (index > machineIndex) {
      try {
        lastResult = machine.apply(index, entry);
      } catch (StoreException e) {
        // It holds half an entry now, which no write-back may store.
        closeMachine();
        throw e;
      }
      machineIndex = index;
    }
  }

  private CompletableFuture<Void> closeMachine() {
    if (machineClosed == null) {
      machineClosed = machine.close();
    }
    return machineClosed;
  }

  @Override
  public boolean isFull() {
    return (machine.isVital() ? services.log().isSpent() : services.log().isFull())
        || machine.isFull()
        || committed.bytes() > services.limits().pendingBytes();
  }

  @Override
  public boolean hasBacklog() {
    return committed.isBacklog();
  }

  @Override
  public void changed() {
    onChange.run();
  }

  CompletableFuture<R> propose(ByteString entry, Urgency urgency) {
    String refusal = refusal(machine.isVital() ? Urgency.VITAL : urgency);
    if (refusal != null) {
      return failedFuture(new UnavailableException(stored.name() + " takes no writes: " + refusal));
    }
    proposedBytes += entry.size();
    // Raft completes a proposal right after applying it, so the last result is its own.
    return track(
        raft.propose(entry).whenComplete((_, _) -> proposedBytes -= entry.size()),
        this::takeResult);
  }

  @SuppressWarnings("NullAway") // A machine's results are null only if its type says so.
  private R takeResult() {
    R result = lastResult;
    lastResult = null;
    return result;
  }

  private @Nullable String refusal(Urgency urgency) {
    if (!services.log().hasRoom(urgency)) {
      return "the disk of " + services.env().self() + " is full";
    }
    if (!hasMajorityWithRoom(urgency)) {
      return "the disks of too many of its replicas are full";
    }
    if (services.log().isBacklogged()
        || proposedBytes > services.limits().pendingBytes()
        || openRequests >= RaftDriver.MAX_PENDING) {
      return "too many await the disk";
    }
    return null;
  }

  private boolean hasMajorityWithRoom(Urgency urgency) {
    List<Member> voters = raft.voters();
    return 2
            * voters.stream()
                .filter(voter -> services.links().hasRoom(voter.node(), urgency))
                .count()
        > voters.size();
  }

  /** Whether a node has room for all entries, or could commit the last kind while this cannot. */
  private boolean hasRoomToLead(NodeId node) {
    Urgency last = machine.isVital() ? Urgency.VITAL : Urgency.URGENT;
    return services.links().hasRoom(node, Urgency.ORDINARY)
        || (!services.log().hasRoom(last)
            && services.links().hasRoom(node, last)
            && hasMajorityWithRoom(last));
  }

  CompletableFuture<Void> readBarrier() {
    if (openRequests >= RaftDriver.MAX_PENDING) {
      return failedFuture(new UnavailableException(stored.name() + " has too many open requests"));
    }
    return CompletableFuture.allOf(track(raft.readBarrier(), () -> true));
  }

  CompletableFuture<Void> transferLeadership(Member to) {
    return CompletableFuture.allOf(track(raft.transferLeadership(to), () -> true));
  }

  /** The responsive voter with the longest log, among those that suit and have no backlog. */
  Optional<Member> successor(Predicate<NodeId> suits) {
    return raft.voters().stream()
        .filter(voter -> !voter.equals(raft.self()) && raft.isResponsive(voter))
        .filter(voter -> suits.test(voter.node()) && hasRoomToLead(voter.node()))
        .filter(voter -> !raft.reportsBacklog(voter) && !raft.isLeftOut(voter))
        .max(Comparator.comparingLong(raft::matchIndex));
  }

  /** Gives a call a deadline, and an end when the replica halts. */
  private <T> CompletableFuture<T> track(CompletableFuture<Long> call, Supplier<T> result) {
    CompletableFuture<T> done = new CompletableFuture<>();
    while (!requests.isEmpty() && requests.getFirst().future().isDone()) {
      requests.removeFirst();
    }
    requests.add(new Request(done, ticks + REQUEST_TICKS));
    openRequests++;
    Outcomes.handle(
        services.loop(),
        call,
        _ -> {
          openRequests--;
          if (!halted) {
            done.complete(result.get());
          }
        },
        failure -> {
          openRequests--;
          done.completeExceptionally(failure);
        });
    return done;
  }

  void tick(long heapBudget) {
    ticks++;
    raft.tick(heapBudget);
    committed.applyWhileRead();
    if (!halted) {
      stored.applied(raft.lastApplied());
      failRequests(ticks, "found no majority in time");
      if (machine.costlyChanges() - changesWhenSynced > CHANGES_TO_REPLAY
          && ticks - syncedAtTick > TICKS_BETWEEN_SYNCS) {
        // It frees no log, which a member that is behind may need after a restart of all.
        var _ = checkpoint(stored.checkpoint());
      }
    }
  }

  private void failRequests(long dueBy, String why) {
    while (!requests.isEmpty() && requests.getFirst().deadline() <= dueBy) {
      CompletableFuture<?> future = requests.removeFirst().future();
      future.completeExceptionally(new UnavailableException(stored.name() + " " + why));
    }
  }

  /** Completes with a manifest that the store reflects, though not yet durably. */
  CompletableFuture<Checkpoint> writeBack() {
    Checkpoint checkpoint = raft.checkpoint();
    return committed.whenApplied().thenCompose(_ -> machine.writeBack()).thenApply(_ -> checkpoint);
  }

  /** Syncs the store, and so frees the log of the entries applied so far. It never fails. */
  CompletableFuture<Void> checkpoint() {
    return checkpoint(raft.checkpoint());
  }

  /**
   * As {@link #checkpoint()}, but the log keeps what a member may lack. A peer that stopped a
   * moment earlier would otherwise need a copy of the whole store, for the sake of one entry.
   */
  void checkpointBeforeStopping() {
    checkpoint(raft.heapLog().sharedCheckpoint());
  }

  private CompletableFuture<Void> checkpoint(Checkpoint freed) {
    if (checkpointing.isDone() && raft.lastApplied() > stored.checkpoint().getIndex()) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      checkpointing = done;
      syncedAtTick = ticks;
      changesWhenSynced = machine.costlyChanges();
      Outcomes.handle(
          services.loop(),
          writeBack().thenCompose(at -> services.stores().sync(store, at).thenApply(_ -> at)),
          _ -> {
            if (stored.state().getStore() == store.id()
                && freed.getIndex() > stored.checkpoint().getIndex()) {
              services.log().write(stored.edit().setCheckpoint(freed));
            }
            done.complete(null);
          },
          failure -> {
            LOG.warn("Cannot sync the store of {}: {}", stored.name(), failure.getMessage());
            done.complete(null);
          });
    }
    return checkpointing;
  }

  /** Takes no further part in the group, from this moment. */
  void halt() {
    halted = true;
    raft.stop();
    committed.drop();
    services.loop().execute(() -> failRequests(Long.MAX_VALUE, "was stopped on this node"));
  }

  /** Closes the machine and the store of a halted replica. */
  CompletableFuture<Void> close() {
    return CompletableFuture.allOf(checkpointing, services.copySource().end(stored.name()))
        .thenCompose(_ -> closeMachine())
        .thenCompose(_ -> services.stores().close(store));
  }
}
