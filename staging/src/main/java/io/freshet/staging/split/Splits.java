package io.freshet.staging.split;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.control.ShardReplicas;
import io.freshet.control.wire.ShardReport;
import io.freshet.control.wire.Split;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.leader.ShardLeader;
import io.freshet.staging.room.Room;
import io.freshet.staging.shard.RowFetcher;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.shard.ShardFormat;
import io.freshet.staging.shard.SplitState;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Filling;
import io.freshet.staging.wire.Handover;
import io.freshet.staging.wire.Inquiry;
import io.freshet.staging.wire.InquiryReply;
import io.freshet.staging.wire.Lineage;
import io.freshet.staging.wire.Pull;
import io.freshet.staging.wire.Pulled;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.ShardState;
import io.freshet.staging.wire.SplitStep;
import io.freshet.staging.wire.WriteRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The part that this node's shard leaders play in splits. On the loop only. */
public final class Splits {
  /** A copy of a larger shard takes too long to move, or to make anew. */
  private static final long MOST_ITEMS = 10_000_000;

  /** One shard may fill a machine: over 9 million items with 8 GiB of memory. */
  private static final long HEAP_BYTES_AN_ITEM = 200;

  private static final long ITEMS_ON_ANY_MACHINE = 1_000_000;

  private static final long LEAST_SEQUENCE_BOUND = 64;
  private static final int LAST_HASH = -1;

  /** The work of one leadership. One step runs at a time. */
  private final class Term {
    final int number;
    final ShardLeader leader;
    final ParentWork parent;
    final ChildWork child;
    final Strays strays;
    @Nullable Leftovers leftovers;
    boolean busy;

    Term(int number, ShardLeader leader) {
      this.number = number;
      this.leader = leader;
      parent = new ParentWork(leader, fetcher, env.loop().random());
      child = new ChildWork(env.loop(), cluster, staging, number, leader);
      strays = new Strays(leader);
    }
  }

  private final Environment env;
  private final ClusterView cluster;
  private final ShardReplicas<?, ?> replicas;
  private final RowFetcher fetcher;
  private final StagingClient staging;
  private final Room room;
  private final Executor worker;
  private final Map<Integer, Term> terms = new HashMap<>();

  public Splits(
      Environment env,
      ClusterView cluster,
      ShardReplicas<?, ?> replicas,
      RowFetcher fetcher,
      StagingClient staging,
      Room room) {
    this.room = room;
    this.env = env;
    this.cluster = cluster;
    this.replicas = replicas;
    this.fetcher = fetcher;
    this.staging = staging;
    this.worker = env.workers().serial("staging-leftovers");
  }

  /** The state of a shard that has applied nothing. */
  public static ShardState firstState(Placement placement) {
    ShardState state = ShardFormat.stateOf(null);
    Split split = placement.split();
    return split == null
        ? state
        : state.toBuilder()
            .setSequence(split.getFirstSequence())
            .setLineage(Lineage.newBuilder().setFilling(Filling.getDefaultInstance()))
            .build();
  }

  /**
   * Says whether the step was applied.
   *
   * @param pacedRows how many rows it changes, if it must be paced; else 0
   */
  static CompletableFuture<Boolean> propose(
      ShardLeader leader, SplitStep.Builder step, int pacedRows) {
    return leader
        .write(
            WriteRequest.newBuilder()
                .setUrgent(pacedRows > 0 ? 0 : 1)
                .setBatch(
                    Batch.newBuilder()
                        .setBulk(pacedRows > 0)
                        .setCount(Math.max(1, pacedRows))
                        .setSplit(step))
                .build())
        .handle((reply, failure) ->
            failure == null && !reply.hasRedirect() && reply.getThrottled().isEmpty());
  }

  /** The answer to a read, unless the shard's range is not the one that the request means. */
  public static InquiryReply checked(Shard shard, Inquiry request, MessageLite answer) {
    if (!request.hasSplits()
        || (request.getSplits() == shard.splits().handovers() && !shard.splits().isFilling())) {
      return InquiryReply.newBuilder().setAnswer(answer.toByteString()).build();
    }
    // A replica that knows less than the sender has been deposed.
    return request.getSplits() < shard.splits().handovers()
        ? InquiryReply.newBuilder().setMoved(true).build()
        : InquiryReply.newBuilder().setRedirect(Redirect.getDefaultInstance()).build();
  }

  public void elected(int number, ShardLeader leader) {
    terms.put(number, new Term(number, leader));
  }

  public void resigned(int number) {
    requireNonNull(terms.remove(number)).parent.stop();
    replicas.report(number, null);
  }

  public CompletableFuture<Pulled> answer(int number, Pull pull) {
    return requireNonNull(terms.get(number)).parent.answer(pull);
  }

  /** Call it at each tick, and when the shard's cut moves. */
  public void step(int number) {
    Term term = terms.get(number);
    if (term == null || term.leader.shard().isClosed()) {
      return;
    }
    report(term);
    CompletableFuture<Boolean> step = term.busy ? null : nextStep(term);
    if (step != null) {
      term.busy = true;
      Futures.guard(
          env.loop(),
          step.whenCompleteAsync(
              (goOn, failure) -> {
                term.busy = false;
                if (failure == null && goOn) {
                  step(number);
                }
              },
              env.loop()));
    }
  }

  private @Nullable CompletableFuture<Boolean> nextStep(Term term) {
    SplitState splits = term.leader.shard().splits();
    if (splits.isFilling()) {
      // Once the parent may have been sealed, its writes wait for this.
      boolean mayWait =
          requireNonNull(map().placement(term.number).split()).getStage()
              == Split.Stage.STAGE_COPYING;
      return mayWait && !room.describe(term.number).isEmpty() ? null : term.child.step();
    }
    Handover handover = splits.bound();
    if (handover == null) {
      return mayHaveStrays(term) ? term.strays.disownAbove(map().lastHash(term.number)) : null;
    }
    if (!splits.lineage().hasLeftoverItems() || handover.getChild() >= map().shards().size()) {
      return null;
    }
    term.parent.stop();
    if (term.leftovers == null || !term.leftovers.isFor(handover)) {
      term.leftovers = new Leftovers(env.loop(), worker, term.leader, handover);
    }
    return term.leftovers.step();
  }

  /** The map narrows a shard's range only after its seal, so it is right for one with no child. */
  private boolean mayHaveStrays(Term term) {
    Placement placement = map().placement(term.number);
    return !term.strays.hasNone()
        && placement.split() != null
        && placement.serves()
        && map().sharding().splitsOf(term.number) == 0
        && map().lastHash(term.number) != LAST_HASH;
  }

  private void report(Term term) {
    Shard shard = term.leader.shard();
    Lineage lineage = shard.splits().lineage();
    ShardReport.Builder report = ShardReport.newBuilder();
    if (map().placement(term.number).serves()) {
      replicas.reportItems(term.number, shard.items());
      report
          .setSequenceBound(
              Math.max(LEAST_SEQUENCE_BOUND, 2 * Long.highestOneBit(shard.sequence())))
          .setSplittable(!lineage.hasLeftoverItems())
          .setHandovers(shard.splits().handovers())
          .setImmovable(shard.oversized().mayStopASplit())
          .setOversized(
              shard.items()
                  > Math.clamp(
                      env.heapBytes() / HEAP_BYTES_AN_ITEM, ITEMS_ON_ANY_MACHINE, MOST_ITEMS));
    } else if (shard.splits().isFilling()) {
      report.setCaughtUp(term.child.hasCaughtUp());
    } else if (term.leader.released() >= lineage.getOpenedAt()) {
      report.setSealedAt(lineage.getParentSealedAt()).setOpenedAt(lineage.getOpenedAt());
    }
    term.leader.setFilling(shard.splits().isFilling() && !term.child.hasCaughtUp());
    replicas.report(term.number, report.build());
  }

  private ClusterMap map() {
    return requireNonNull(cluster.map());
  }
}
