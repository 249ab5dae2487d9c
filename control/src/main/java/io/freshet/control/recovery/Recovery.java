package io.freshet.control.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.consensus.Consensus;
import io.freshet.control.CollectionId;
import io.freshet.control.layout.Layout;
import io.freshet.control.node.ControlGroups;
import io.freshet.control.node.LocalLayout;
import io.freshet.control.wire.SurveyCall;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An operator's way to a recovery through this node. Any thread may call. */
public final class Recovery {
  /** {@code status} waits for it. */
  private static final Duration TIME_TO_GLANCE = Duration.ofSeconds(2);

  /** A node may have to open a connection to each of a thousand others. */
  static final Duration TIME_TO_SURVEY = Duration.ofSeconds(5);

  /** A shard may be between two leaders just when it is asked, so it gets this long to show one. */
  static final Duration TIME_TO_ELECT = Duration.ofSeconds(10);

  static final Duration BETWEEN_SURVEYS = Duration.ofMillis(500);

  /** Mends the inherited metadata for the parts of the node that keep values there. */
  public interface Repair {
    /**
     * It runs on the loop, once for each collection, with that one's metadata and layout.
     *
     * @param layout the new group's first. The floors of its cut are just past the shards' heads
     * @param millis the present, by most nodes' clocks
     */
    void apply(CollectionId collection, Inherited metadata, Layout layout, long millis);
  }

  /**
   * @param before what the recovery started from
   * @param isSettled whether the new group has all the members that it is to have for now
   */
  public record Outcome(Prospect before, Layout layout, boolean isSettled) {}

  private final Environment env;
  private final Consensus consensus;
  private final LocalLayout local;
  private final ControlGroups groups;
  private @Nullable CompletableFuture<Prospect> glance;
  private boolean isRunning;

  public Recovery(Environment env, Consensus consensus, LocalLayout local, ControlGroups groups) {
    this.env = env;
    this.consensus = consensus;
    this.local = local;
    this.groups = groups;
  }

  /** Whether this node is asking for promises, or founding the group. On the loop. */
  public boolean isRunning() {
    return isRunning;
  }

  /** As {@link #prospect}, but with less patience. Concurrent callers share one survey. */
  public CompletableFuture<Prospect> glance() {
    return Futures.onLoop(
        env.loop(),
        () -> {
          if (glance == null || glance.isDone()) {
            glance = prospect(() -> survey(TIME_TO_GLANCE));
          }
          return glance;
        });
  }

  /** What {@link #run} would find. It changes nothing. */
  public CompletableFuture<Prospect> prospect() {
    return Futures.onLoop(env.loop(), () -> prospect(this::surveyPatiently));
  }

  private CompletableFuture<Prospect> prospect(Supplier<CompletableFuture<Survey>> survey) {
    return local.latest().exists()
        ? survey.get().thenApply(Prospect::of)
        : completedFuture(Prospect.refused(notJoined()));
  }

  private CompletableFuture<Survey> survey(Duration timeout) {
    return Survey.take(
        env.rpc(), local.latest(), Set.of(), SurveyCall.getDefaultInstance(), timeout);
  }

  private CompletableFuture<Survey> surveyPatiently() {
    return surveyUntil(env.loop().nanoTime() + TIME_TO_ELECT.toNanos());
  }

  private CompletableFuture<Survey> surveyUntil(long deadlineNanos) {
    return survey(TIME_TO_SURVEY)
        .thenCompose(survey ->
            Prospect.of(survey).isLost()
                    && !survey.shardsLackingMajority(survey.reports().keySet()).isEmpty()
                    && env.loop().nanoTime() - deadlineNanos < 0
                ? Futures.delay(env.loop(), BETWEEN_SURVEYS)
                    .thenCompose(_ -> surveyUntil(deadlineNanos))
                : completedFuture(survey));
  }

  private String notJoined() {
    return "node " + env.self() + " has no map of the cluster, so ask a node that has its data";
  }

  /**
   * Founds the control group anew. It fails with {@link InvalidInputException} if it is refused and
   * has changed nothing, and else with {@link io.freshet.runtime.UnavailableException}.
   */
  public CompletableFuture<Outcome> run(Repair repair) {
    return Futures.onLoop(
        env.loop(),
        () ->
            local.latest().exists()
                ? surveyPatiently().thenCompose(survey -> run(survey, repair))
                : failedFuture(new InvalidInputException(notJoined())));
  }

  private CompletableFuture<Outcome> run(Survey survey, Repair repair) {
    Prospect prospect = Prospect.of(survey);
    if (!prospect.isRemedy()) {
      throw new InvalidInputException(String.join("; ", prospect.obstacles()));
    }
    if (isRunning) {
      throw new InvalidInputException("this node is running a recovery; wait for its end");
    }
    if (!consensus.awaitedWitnesses().isEmpty() || consensus.isDiskFailing()) {
      throw new InvalidInputException(
          "the disk of node " + env.self() + " cannot hold the new group now, so ask another node");
    }
    isRunning = true;
    return new RecoveryAttempt(env, local, groups, survey.recovery() + 1, repair)
        .run(survey)
        .thenApply(layout -> new Outcome(prospect, layout, Layout.isSettled(layout.controllers())))
        .whenComplete((_, _) -> isRunning = false);
  }
}
