package io.freshet.control.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.StringValue;
import io.freshet.consensus.Replica;
import io.freshet.control.CollectionId;
import io.freshet.control.Metadata;
import io.freshet.control.cut.CutClock;
import io.freshet.control.group.ControlMachine;
import io.freshet.control.layout.Layout;
import io.freshet.control.layout.RecoveredLayout;
import io.freshet.control.node.ControlGroups;
import io.freshet.control.node.LocalLayout;
import io.freshet.control.wire.CollectionDelta;
import io.freshet.control.wire.Command;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Inheritance;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.Promise;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.StoredValue;
import io.freshet.control.wire.SurveyCall;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt at one recovery, from the first promise until the new group has its members. */
final class RecoveryAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryAttempt.class);

  /** So many are made even if silent nodes let them outlast the time for an election. */
  private static final int LEAST_SURVEYS = 5;

  private static final Duration TIME_FOR_A_PIECE = Duration.ofSeconds(10);
  private static final Duration TIME_TO_LEAD = Duration.ofSeconds(10);
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(50);

  private final Environment env;
  private final LocalLayout local;
  private final ControlGroups groups;
  private final long number;
  private final long beganNanos;
  private final Recovery.Repair repair;
  private final SurveyCall call;
  private final Inherited metadata;

  /** The nodes that had promised before the present survey began. */
  private final Set<String> promised = new HashSet<>();

  RecoveryAttempt(
      Environment env,
      LocalLayout local,
      ControlGroups groups,
      long number,
      Recovery.Repair repair) {
    this.env = env;
    this.local = local;
    this.groups = groups;
    this.number = number;
    this.repair = repair;
    beganNanos = env.loop().nanoTime();
    metadata = new Inherited(number);
    call =
        SurveyCall.newBuilder()
            .setPromise(
                Promise.newBuilder().setRecovery(number).setAttempt(env.loop().random().nextLong()))
            .build();
  }

  /** Gives this node's layout once the new group has settled, or has had its time for that. */
  CompletableFuture<Layout> run(Survey first) {
    LOG.warn("Beginning recovery {} of the control group", number);
    return takeTurn(first)
        .thenCompose(_ -> shutOut(first.newest(), first.silent(), 1))
        .thenCompose(survey -> inherit(survey).thenCompose(_ -> found(firstLayout(survey))))
        .thenCompose(_ ->
            await(
                () ->
                    local.latest().recovery() >= number
                        && Layout.isSettled(local.latest().controllers()),
                TIME_TO_SETTLE))
        .thenApply(_ -> {
          requireLatest(env.rpc().recovery());
          if (local.latest().recovery() != number) {
            throw new UnavailableException("the new control group has not begun to work");
          }
          return local.latest();
        });
  }

  /**
   * Two attempts that begin together would split the promises, and both fail. So each asks the same
   * node first, and the one that it refuses has changed nothing.
   */
  private CompletableFuture<?> takeTurn(Survey first) {
    String arbiter = first.nodesThat(report -> report.getLedCount() > 0).getFirst();
    return env.rpc()
        .call(new NodeId(arbiter), Holdings.SURVEY, call, Recovery.TIME_TO_SURVEY)
        .thenAccept(report -> {
          if (!report.getHasPromised()) {
            throw new InvalidInputException(
                "node %s has agreed to another recovery meanwhile, or cannot write to its disk; see `freshet status`"
                    .formatted(arbiter));
          }
        });
  }

  /**
   * Gives a survey that began after a majority of every shard had promised. Nothing of an earlier
   * group can enter a shard or a cut after that, so the survey has missed nothing.
   */
  private CompletableFuture<Survey> shutOut(Layout known, Set<String> skipped, int round) {
    return Survey.take(env.rpc(), known, skipped, call, Recovery.TIME_TO_SURVEY)
        .thenCompose(survey -> {
          requireLatest(Math.max(survey.recovery(), survey.newest().recovery() + 1));
          if (!survey.nodesThat(NodeReport::getHasPromised).contains(env.self().address())) {
            throw new UnavailableException(
                "this node stood still, cannot write to its disk or has agreed to another recovery");
          }
          List<String> lacking = survey.shardsLackingMajority(promised);
          if (lacking.isEmpty()) {
            return completedFuture(survey);
          }
          if (round >= LEAST_SURVEYS
              && env.loop().nanoTime() - beganNanos >= Recovery.TIME_TO_ELECT.toNanos()) {
            throw new UnavailableException(Prospect.withoutMajority(lacking));
          }
          return promised.addAll(survey.nodesThat(NodeReport::getHasPromised))
              ? shutOut(survey.newest(), survey.silent(), round + 1)
              // A silent node may have come back, and may lead a shard by now.
              : Futures.delay(env.loop(), Recovery.BETWEEN_SURVEYS)
                  .thenCompose(_ -> shutOut(survey.newest(), Set.of(), round + 1));
        });
  }

  private void requireLatest(long latest) {
    if (latest > number) {
      throw new UnavailableException("another recovery has overtaken this one");
    }
  }

  private CompletableFuture<Boolean> inherit(Survey survey) {
    return survey
        .survivor()
        .map(survivor -> inheritAfter(new NodeId(survivor.getKey()), ""))
        .orElseGet(() -> completedFuture(true));
  }

  private CompletableFuture<Boolean> inheritAfter(NodeId survivor, String key) {
    return env.rpc()
        .call(survivor, Holdings.METADATA, StringValue.of(key), TIME_FOR_A_PIECE)
        .thenCompose(piece -> {
          metadata.addAll(piece.getValuesList());
          return piece.getValuesCount() == 0
              ? completedFuture(true)
              : inheritAfter(survivor, piece.getValuesList().getLast().getKey());
        });
  }

  /** It also brings the metadata into line with the layout that it gives. */
  private Delta firstLayout(Survey survey) {
    Layout newest = survey.newest();
    Delta.Builder whole = recover(survey, CollectionId.DEFAULT).toBuilder();
    for (Layout.Part part : newest.collections().values()) {
      Delta own =
          Layout.addTo(Delta.newBuilder(), part.id(), recover(survey, part.id()))
              .getCollections(0)
              .getOwn();
      whole.addCollections(
          CollectionDelta.newBuilder()
              .setNumber(part.id().number())
              .setName(part.id().name())
              .setOwn(own));
    }
    metadata.deleteCollectionsBesides(newest.collectionIds());
    return whole.build();
  }

  private Delta recover(Survey ofAll, CollectionId id) {
    Survey survey = ofAll.of(id);
    Inherited metadata = this.metadata.of(id);
    long present = survey.clockMillis();
    RecoveredLayout recovered =
        new RecoveredLayout(number, survey.newest(), survey.reports(), survey.led());
    Configuration configuration = recovered.configuration();
    boolean needsTime =
        configuration != null
            && configuration.indexes().stream().anyMatch(index -> index.schedule().isSet());
    Delta.Builder whole =
        recovered.whole(
            env.self().address(),
            CutClock.recover(metadata, survey.cutMillis(), present, needsTime));
    if (configuration != null) {
      whole.setConfiguration(configuration.encode());
      whole.setGaps(RecoveryGaps.addedTo(Layout.NONE.with(whole.build()), configuration, present));
      metadata.put(Metadata.GAPS, whole.getGaps());
    }
    repair.apply(id, metadata, Layout.NONE.with(whole.build()), present);
    return whole.build();
  }

  private CompletableFuture<Void> found(Delta layout) {
    requireLatest(env.rpc().recovery());
    Replica<ControlMachine, Reply> replica = groups.found(number);
    if (replica == null) {
      throw new UnavailableException("this node is stopping");
    }
    return await(replica::isLeader, TIME_TO_LEAD)
        .thenCompose(_ -> propose(replica, metadata.all().iterator(), layout))
        .thenRun(groups::founded);
  }

  /** The layout comes last, since a group that has one begins to work. */
  private static CompletableFuture<Reply> propose(
      Replica<ControlMachine, Reply> replica, Iterator<StoredValue> values, Delta layout) {
    Inheritance.Builder piece = Holdings.pieceOf(values).toBuilder();
    if (!values.hasNext()) {
      piece.setLayout(layout);
    }
    return replica
        .propose(Command.newBuilder().setInheritance(piece).build().toByteString())
        .thenCompose(
            reply -> piece.hasLayout() ? completedFuture(reply) : propose(replica, values, layout));
  }

  /** Completes once the condition holds or the time is over. */
  private CompletableFuture<Boolean> await(BooleanSupplier condition, Duration left) {
    return condition.getAsBoolean() || !left.isPositive()
        ? completedFuture(true)
        : Futures.delay(env.loop(), POLL).thenCompose(_ -> await(condition, left.minus(POLL)));
  }
}
