package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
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
import io.freshet.staging.rules.Holds;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one group's announced versions. A reply from before the announcement is {@linkplain
 * ReplyFence never used}, whichever copy gave it, and neither is a "not found" that names no
 * version.
 */
public final class Lookup implements Payer, Running {
  /** How long an announcement waits for its value before it is staged without one. */
  public static final Duration QUICK = Duration.ofMillis(50);

  /** How long a debt waits for its turn. After that it tries even a replica that is behind. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration PATIENCE_OF_A_WRITE = Duration.ofMillis(500);
  private static final Version UNASKED = Holds.stamped(Version.of(0), UnaskedItems.STAMP);

  /** An item that is owed anew within so long goes behind those that change less often. */
  private static final Duration HOT_GAP = Duration.ofSeconds(2);

  /**
   * What a copy holds, before any fence.
   *
   * @param configuration the version of the one by which its fields were read
   */
  record Reply(Found found, boolean isPrimarys, long configuration) {}

  /**
   * @param age how long ago, at least, it was announced
   */
  record Question(ItemId id, LifeVersion announced, Duration age) {
    static Question of(Change announcement) {
      Version version = ((Change.Announce) announcement.unplaced()).version();
      return new Question(
          announcement.id(), new LifeVersion(announcement.life(), version), Duration.ZERO);
    }
  }

  private final Context context;
  private final GroupSpec spec;
  private final int group;
  private final boolean fenced;
  private final Duration longestLag;
  private final Activity activity;
  private final Endpoint<ItemId, Found> replica;
  private final @Nullable Endpoint<ItemId, Found> primary;
  private final ReplicaLag lag = new ReplicaLag();

  /** By the hash of its id, what an item was last found to owe. */
  private final Cache<Integer, LifeVersion> owedLately =
      CacheBuilder.newBuilder().maximumSize(4096).expireAfterWrite(HOT_GAP).build();

  /**
   * @param budget this node's, for the group's primary
   */
  public Lookup(Environment environment, Context context, LookupSettings settings, Budget budget) {
    this.context = context;
    spec = settings.group;
    group = spec.id();
    longestLag = settings.longestLag;
    fenced = environment.has(Defence.LOOKUP_FENCE);
    activity = new Activity(settings.group.name(), "lookup", environment.meters());
    activity.enter("running", "");
    replica = open("url", settings.replica, Budget.UNLIMITED, activity);
    Budget.Account account = budget.account(context.configuration().isJudged(spec));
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

  /**
   * Asks once for an announcement that is not staged yet. The caller bounds the wait.
   *
   * @return the change to stage in its place
   */
  public CompletableFuture<Change> quick(Change announcement) {
    Question question = Question.of(announcement);
    Endpoint<ItemId, Found> copy = replica;
    if (primary != null && lag.isBehind()) {
      probe(question);
      copy = primary;
    }
    return ask(copy, question, Endpoint.Priority.QUICK, QUICK)
        .thenApply(answer -> inPlaceOf(announcement, answer));
  }

  /**
   * A withdrawal may lose a race, and only a debt would then remember the version. Staging must
   * also hear of a version that its row's delete has overtaken, since that may be a ban.
   */
  private static Change inPlaceOf(Change announcement, Change answer) {
    boolean skipsAValue =
        answer.lifeless() instanceof Change.Remove removal
            && removal.version().isAfter(((Change.Announce) announcement.unplaced()).version());
    return (!skipsAValue && answer.lifeless() instanceof Change.Valued value)
        ? announcement.around(value).in(answer.life())
        : announcement;
  }

  /** Asks once about a hot item, for all its announcements from this one on. */
  CompletableFuture<Reply> askAboutHot(Question least) {
    Supplier<CompletableFuture<Reply>> askReplica = () -> replyOf(replica, least);
    Endpoint<ItemId, Found> fresher = primary;
    if (fresher == null) {
      return askReplica.get();
    }
    if (lag.isBehind()) {
      probe(least);
      return replyOf(fresher, least).exceptionallyCompose(_ -> askReplica.get());
    }
    return askReplica
        .get()
        .exceptionallyCompose(_ -> {
          probe(least);
          return replyOf(fresher, least);
        });
  }

  private CompletableFuture<Reply> replyOf(Endpoint<ItemId, Found> copy, Question least) {
    return copy.ask(least.id(), Endpoint.Priority.HOT, PATIENCE)
        .thenApply(found -> replyFrom(copy, found))
        .thenCompose(reply -> fenced(least, reply).thenApply(_ -> reply));
  }

  /** As {@link #quick}, with the reply to a request that was sent after the announcement came. */
  CompletableFuture<Change> answerWith(Reply reply, Change announcement) {
    if (reply.configuration() != context.configuration().version()) {
      return completedFuture(announcement);
    }
    return completedFuture(Question.of(announcement))
        .thenCompose(question -> fenced(question, reply))
        .thenApply(answer -> inPlaceOf(announcement, answer));
  }

  @Override
  public CompletableFuture<Change> pay(Claim claim) {
    Question question = questionOf(claim);
    Endpoint.Priority priority = isHot(claim) ? Endpoint.Priority.HOT : claim.priority();
    Endpoint<ItemId, Found> fresher = primary;
    if (fresher == null) {
      return askReplica(question, priority);
    }
    Supplier<CompletableFuture<Change>> askPrimary =
        () -> ask(fresher, question, priority, PATIENCE);
    if (lag.isBehind() && claim.age().compareTo(PATIENCE) < 0) {
      probe(question);
      return askPrimary.get();
    }
    // A retry tells nothing of lag: its version may be old by now, or may never come.
    CompletableFuture<Change> answer = askReplica(question, priority);
    return (claim.tries() == 0 ? judged(answer) : answer)
        .exceptionallyCompose(_ -> askPrimary.get());
  }

  private Question questionOf(Claim claim) {
    LifeVersion owed = claim.debt().owed();
    return new Question(
        claim.debt().id(), new LifeVersion(owed.life(), spec.counted(owed.version())), claim.age());
  }

  private boolean isHot(Claim claim) {
    LifeVersion owed = claim.debt().owed();
    LifeVersion before =
        claim.tries() == 0 ? owedLately.asMap().put(claim.debt().id().hash(), owed) : null;
    return before != null && !before.equals(owed);
  }

  /** Pays the debts of bulk jobs. They may have waited for longer than the replica lags. */
  public Payer ofBulkDebts() {
    return new Payer() {
      @Override
      public CompletableFuture<Change> pay(Claim claim) {
        Question question = questionOf(claim);
        Endpoint.Priority priority =
            claim.priority().isSuspect() ? Endpoint.Priority.BULK_SUSPECT : Endpoint.Priority.BULK;
        Endpoint<ItemId, Found> fresher = primary;
        CompletableFuture<Change> answer = askReplica(question, priority);
        return fresher == null
            ? answer
            : answer.exceptionallyCompose(_ -> ask(fresher, question, priority, PATIENCE));
      }

      @Override
      public CompletableFuture<?> contradicted(Change answer) {
        return Lookup.this.contradicted(answer);
      }

      @Override
      public Origin bulkOrigin(String name) {
        return Origin.fetchedInBulk(name);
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
    return hideIfMissed(reply, answer.life());
  }

  /**
   * The stored version was announced again, and its quick lookup gave no answer. It makes no debt,
   * so a group that can hide asks once more on the side. If that fails too, the audit is left.
   */
  public void askAgain(Change announcement) {
    if (context.configuration().isJudged(spec)) {
      var _ =
          askReplica(Question.of(announcement), Endpoint.Priority.RETRY)
              .thenCompose(answer ->
                  answer.unplaced() instanceof Change.Valued reply
                      ? hideIfMissed(reply, answer.life())
                      : completedFuture(true));
    }
  }

  private CompletableFuture<Boolean> hideIfMissed(Change.Valued reply, @Nullable Life life) {
    if (!context.hides(spec, reply.fields())) {
      return completedFuture(true);
    }
    return context
        .read(reply.id(), group)
        .thenApply(row ->
            Contradiction.takedown(context, spec, row.cell(group), reply)
                .map(takedown -> takedown.in(life))
                .stream()
                .toList())
        .thenCompose(takedown ->
            context.writer().write(context.configuration(), Origin.live(activity.name()), takedown))
        .thenApply(results -> {
          if (results.stream().anyMatch(result -> result.outcome().asksForResend())) {
            throw new UnavailableException("staging did not take the lookup's takedown");
          }
          return true;
        });
  }

  private CompletableFuture<Change> askReplica(Question question, Endpoint.Priority priority) {
    return ask(replica, question, priority, PATIENCE);
  }

  private CompletableFuture<Change> ask(
      Endpoint<ItemId, Found> copy,
      Question question,
      Endpoint.Priority priority,
      Duration patience) {
    return copy.ask(question.id(), priority, patience)
        .thenCompose(found -> fenced(question, replyFrom(copy, found)));
  }

  private Reply replyFrom(Endpoint<ItemId, Found> copy, Found found) {
    return new Reply(found, copy.equals(primary), context.configuration().version());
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
  private void probe(Question question) {
    if (lag.claimProbe()) {
      CompletableFuture.delayedExecutor(QUICK.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> judged(askReplica(question, Endpoint.Priority.FIRST_TRY)));
    }
  }

  private CompletableFuture<Change> fenced(Question question, Reply given) {
    ItemId id = question.id();
    Found found = given.found();
    if (question.announced().version().equals(UNASKED)) {
      return stageAnyValue(id, found)
          .thenApply(_ -> new Change.Release(id, group, UnaskedItems.STAMP));
    }
    boolean isCaughtUp = given.isPrimarys() || question.age().compareTo(longestLag) >= 0;
    ReplyFence fence =
        new ReplyFence(group, context.configuration().owner(), question.announced(), isCaughtUp);
    LifeVersion reply = fenced ? found.at(spec) : fence.announced();
    if (reply == null) {
      throw new UnavailableException(
          found.fields() == null
              ? "the source does not know the item yet"
              : "the source's reply names no version");
    }
    return fence
        .pass(reply, () -> context.read(id, group))
        .thenCompose(announced -> answer(id, announced, reply, found))
        .thenApply(answer -> answer.in(fence.announced().life()).in(reply.life()));
  }

  private CompletableFuture<Change> answer(
      ItemId id, LifeVersion announced, LifeVersion reply, Found found) {
    Version version = reply.version();
    boolean isOfLaterLife = Life.isNamed(announced.life()) && !reply.isOfOneLifeWith(announced);
    if (found.fields() != null) {
      Version asked =
          isOfLaterLife || announced.version().isAfter(version) ? version : announced.version();
      return completedFuture(new Change.Fetched(id, group, version, found.fields(), asked));
    }
    if (found.saysDeleted() && group != context.configuration().owner()) {
      return removal(id, version);
    }
    if (isOfLaterLife) {
      // Nothing of that life is there to be withdrawn, until it is owed.
      return completedFuture(new Change.Announce(id, group, version));
    }
    // If it names no life, it must not outrank the later writes of one that was named.
    Version absentAt =
        reply.life() == null && announced.life() != null ? announced.version() : version;
    // The reply's version orders it, so the row may be read after it.
    return context
        .read(id, group)
        .thenApply(row -> new Change.Withdraw(id, group, row.cell(group).version(), absentAt));
  }

  /**
   * Says soon whether the lookup has answered for one of the {@link UnaskedItems}, and any value is
   * staged.
   */
  CompletableFuture<Boolean> askAboutNew(ItemId id, boolean isBulk) {
    Duration patience = isBulk ? PATIENCE : PATIENCE_OF_A_WRITE;
    return replica
        .ask(id, isBulk ? Endpoint.Priority.BULK : Endpoint.Priority.FIRST_TRY, patience)
        .thenCompose(found -> stageAnyValue(id, found))
        .handle((_, failure) -> failure == null)
        .completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Nothing was announced, so no reply is too old. */
  private CompletableFuture<Void> stageAnyValue(ItemId id, Found found) {
    Fields fields = found.fields();
    LifeVersion reply = found.at(spec);
    if (fields == null) {
      return CompletableFuture.allOf();
    }
    if (reply == null) {
      throw new UnavailableException("the source's reply names no version");
    }
    Change value = new Change.Fetched(id, group, reply.version(), fields, reply.version());
    return context
        .writer()
        .write(
            context.configuration(), Origin.live(activity.name()), List.of(value.in(reply.life())))
        .thenAccept(results -> {
          if (results.getFirst().outcome().isFailure()) {
            throw new UnavailableException(
                "staging did not take the lookup's value: " + results.getFirst().reason());
          }
        });
  }

  private CompletableFuture<Change> removal(ItemId id, Version version) {
    Change removal = new Change.Remove(id, group, version);
    if (!context.configuration().keepsBans(spec)) {
      return completedFuture(removal);
    }
    return context
        .read(id, group)
        .thenApply(row -> {
          if (row.cell(group).owesBelow(version)
              || context.hides(
                  spec, Objects.requireNonNullElse(row.cell(group).fields(), Fields.EMPTY))) {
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
