package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one group's announced versions. The fence is the version in the reply: a reply below the
 * announced version is never used, whichever copy gave it, and neither is a "not found" that names
 * no version.
 */
public final class Lookup implements Payer, Running {
  /** How long an announcement waits for its value before it is staged without one. */
  public static final Duration QUICK = Duration.ofMillis(50);

  /** How long a debt waits for its turn. After that it tries even a replica that is behind. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Context context;
  private final GroupSpec spec;
  private final int group;
  private final boolean fenced;
  private final Activity activity;
  private final Endpoint<ItemId, Found> replica;
  private final @Nullable Endpoint<ItemId, Found> primary;
  private final ReplicaLag lag = new ReplicaLag();

  /**
   * @param budget this node's, for the group's primary
   */
  public Lookup(Environment environment, Context context, LookupSettings settings, Budget budget) {
    this.context = context;
    spec = settings.group;
    group = spec.id();
    fenced = environment.has(Defence.LOOKUP_FENCE);
    activity = new Activity(settings.group.name(), "lookup", environment.meters());
    activity.enter("running", "");
    replica = open("url", settings.replica, Budget.UNLIMITED, activity);
    Budget.Account account = budget.account(settings.group.hasHideWhen());
    primary =
        settings.primary == null ? null : open("primary_url", settings.primary, account, activity);
  }

  private static Endpoint<ItemId, Found> open(
      String name, LookupSettings.Copy copy, Budget.Account budget, Activity activity) {
    return new Endpoint<>(
        name, copy.transport().apply(activity.secrets()), copy.limits(), budget, copy.pause());
  }

  public Activity activity() {
    return activity;
  }

  /** Asks once for an announcement that is not staged yet. The caller bounds the wait. */
  public CompletableFuture<Change> quick(Change.Announce announcement) {
    ItemId id = announcement.id();
    Version version = announcement.version();
    Endpoint<ItemId, Found> copy = replica;
    if (primary != null && lag.isBehind()) {
      probe(id, version);
      copy = primary;
    }
    return copy.ask(id, Endpoint.Priority.QUICK, QUICK)
        .thenCompose(found -> fence(id, version, found))
        // A withdrawal may lose a race, and only a debt would then remember the version.
        .thenApply(change -> change instanceof Change.Withdraw ? announcement : change);
  }

  @Override
  public CompletableFuture<Change> pay(Claim claim) {
    ItemId id = claim.debt().id();
    Version version = claim.debt().version();
    Endpoint<ItemId, Found> fresher = primary;
    if (fresher == null) {
      return askReplica(id, version, claim.priority());
    }
    Supplier<CompletableFuture<Change>> askPrimary =
        () ->
            fresher
                .ask(id, claim.priority(), PATIENCE)
                .thenCompose(found -> fence(id, version, found));
    if (lag.isBehind() && claim.age().compareTo(PATIENCE) < 0) {
      probe(id, version);
      return askPrimary.get();
    }
    // A retry tells nothing of lag: its version may be old by now, or may never come.
    CompletableFuture<Change> answer = askReplica(id, version, claim.priority());
    return (claim.tries() == 0 ? judged(answer) : answer)
        .exceptionallyCompose(_ -> askPrimary.get());
  }

  /** Pays the debts of bulk jobs. They are asked about as retries are, behind new live ones. */
  public Payer ofBulkDebts() {
    return new Payer() {
      @Override
      public CompletableFuture<Change> pay(Claim claim) {
        return Lookup.this.pay(
            new Claim(
                claim.debt(), claim.tries() + 1, claim.age(), claim.refused(), claim.unanswered()));
      }

      @Override
      public CompletableFuture<?> contradicted(Change answer) {
        return Lookup.this.contradicted(answer);
      }

      @Override
      public boolean answersInBulk() {
        return false;
      }
    };
  }

  /** Completes once a takedown in the answer is staged. Any other answer shows in the status. */
  @Override
  public CompletableFuture<?> contradicted(Change answer) {
    if (!(answer.unplaced() instanceof Change.Valued reply)) {
      return completedFuture(true);
    }
    activity.problem(
        "item %s: the lookup has version %s with other content than is stored"
            .formatted(Names.quote(reply.id().toString()), reply.version()));
    return hideIfMissed(reply);
  }

  /**
   * The stored version was announced again, and its quick lookup gave no answer. It makes no debt,
   * so a group that can hide asks once more on the side. If that fails too, the audit is left.
   */
  public void askAgain(Change.Announce announcement) {
    if (spec.hasHideWhen()) {
      var _ =
          askReplica(announcement.id(), announcement.version(), Endpoint.Priority.RETRY)
              .thenCompose(answer ->
                  answer.unplaced() instanceof Change.Valued reply
                      ? hideIfMissed(reply)
                      : completedFuture(true));
    }
  }

  private CompletableFuture<Boolean> hideIfMissed(Change.Valued reply) {
    if (!spec.hides(reply.fields())) {
      return completedFuture(true);
    }
    return context
        .read(reply.id(), group)
        .thenApply(row -> Contradiction.takedown(spec, row.cell(group), reply).stream().toList())
        .thenCompose(takedown ->
            context.writer().write(context.configuration(), Origin.live(activity.name()), takedown))
        .thenApply(results -> {
          if (results.stream().anyMatch(result -> result.outcome().asksForResend())) {
            throw new UnavailableException("staging did not take the lookup's takedown");
          }
          return true;
        });
  }

  private CompletableFuture<Change> askReplica(
      ItemId id, Version version, Endpoint.Priority priority) {
    return replica.ask(id, priority, PATIENCE).thenCompose(found -> fence(id, version, found));
  }

  private CompletableFuture<Change> judged(CompletableFuture<Change> replicaAnswer) {
    return replicaAnswer.whenComplete((_, failure) -> {
      lag.record(failure == null);
      activity.enter(
          "running", lag.isBehind() ? "the replica is behind or down; asking the primary" : "");
    });
  }

  /**
   * Asks on the side, after the time that a healthy replica needs, so that no item waits for it.
   */
  private void probe(ItemId id, Version version) {
    if (lag.claimProbe()) {
      CompletableFuture.delayedExecutor(QUICK.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> judged(askReplica(id, version, Endpoint.Priority.FIRST_TRY)));
    }
  }

  private CompletableFuture<Change> fence(ItemId id, Version announced, Found found) {
    Version version = fenced ? found.version() : announced;
    if (version == null || announced.isAfter(version)) {
      throw new UnavailableException(
          version != null
              ? "the source is still at version " + version
              : found.fields() == null
                  ? "the source does not know the item yet"
                  : "the source's reply names no version");
    }
    Life life = spec.link() == null ? found.life() : null;
    if (found.fields() != null) {
      return completedFuture(
          new Change.Fetched(id, group, version, found.fields(), announced).in(life));
    }
    if (found.saysDeleted() && group != context.configuration().owner()) {
      return removal(id, version).thenApply(removal -> removal.in(life));
    }
    // The reply's version orders it, so the row may be read after it.
    return context
        .read(id, group)
        .thenApply(row -> new Change.Withdraw(id, group, row.cell(group).version(), version));
  }

  private CompletableFuture<Change> removal(ItemId id, Version version) {
    Change removal = new Change.Remove(id, group, version);
    if (!spec.keepsBans()) {
      return completedFuture(removal);
    }
    return context
        .read(id, group)
        .thenApply(row -> {
          if (spec.hides(Objects.requireNonNullElse(row.cell(group).fields(), Fields.EMPTY))) {
            activity.problem(Context.banStands(spec, id));
          }
          return removal;
        });
  }

  @Override
  public void close() {
    replica.close();
    if (primary != null) {
      primary.close();
    }
  }
}
