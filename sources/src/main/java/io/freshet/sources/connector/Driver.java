package io.freshet.sources.connector;

import io.freshet.model.Doubt;
import io.freshet.model.ItemId;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.stream.StandingTakedowns;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Clock;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.Lag;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Takes one {@link Connector}'s messages to staging, on one thread. It may be stopped at any point,
 * or run twice at once, because of three rules:
 *
 * <ol>
 *   <li>A checkpoint is stored only once every earlier row is in staging or a dead letter.
 *   <li>A loss is a stored gap before anything later is read. Only a whole {@link Copy} ends it.
 *   <li>The source counts as current as of the start of a poll that reached its end, once that
 *       poll's rows are in staging, and never during a copy.
 * </ol>
 */
public final class Driver {
  private static final Duration IDLE = Duration.ofMillis(50);
  private static final Duration UPKEEP = Duration.ofSeconds(1);

  private final Connector connector;
  private final Setting settings;
  private final GroupSpec group;
  private final Context context;
  private final Activity activity;
  private final Clock clock;
  private final Lag<String> lag;
  private final StandingTakedowns takedowns;
  private final Stored<String> checkpoint;

  /** Null unless all rows are being read anew. */
  private @Nullable Copy copy;

  /** The checkpoint of the present reader's last barrier, which may not be stored yet. */
  private @Nullable String reached;

  Driver(
      Connector connector, Setting settings, GroupSpec group, Context context, Activity activity) {
    this.connector = connector;
    this.settings = settings;
    this.group = group;
    this.context = context;
    this.activity = activity;
    clock = context.clock();
    lag = new Lag<>(activity);
    takedowns = new StandingTakedowns(context, activity, group);
    String key =
        "sources/connector/%s/%s/%d".formatted(activity.name(), connector.type(), group.id());
    checkpoint = new Stored<>(context.metadata(), key, String.class);
  }

  /** Never returns. If it throws, call it again. */
  public void run() throws Exception {
    while (true) {
      String from = Copy.isDue(context, activity.name(), group) ? null : checkpoint.get();
      reached = null;
      copy = from == null ? beginCopy() : null;
      try (Connector.Reader reader =
          connector.open(new Connector.Start(settings, from, activity.secrets(), clock))) {
        follow(reader);
      }
      clock.sleep(IDLE);
    }
  }

  private Copy beginCopy() throws InterruptedException {
    if (group.id() == context.configuration().owner()) {
      new FirstReads(context).await(awaited -> activity.enter("starting", awaited));
    }
    activity.enter("snapshot", "reading all rows");
    return new Copy(context, activity, group, takedowns);
  }

  /** Returns when all rows must be read anew. */
  private void follow(Connector.Reader reader) throws Exception {
    CompletableFuture<Boolean> isCopyDue = CompletableFuture.completedFuture(false);
    Running upkeep = () -> {};
    long upkeepAt = clock.nanoTime();
    try {
      while (!(isCopyDue.isDone() && Task.await(isCopyDue)) && poll(reader)) {
        if (copy == null
            && isCopyDue.state() == Future.State.SUCCESS
            && !isCopyDue.join()
            && clock.nanoTime() - upkeepAt >= 0) {
          upkeepAt = clock.nanoTime() + UPKEEP.toNanos();
          String staged = reached;
          CompletableFuture<Boolean> answer = new CompletableFuture<>();
          isCopyDue = answer;
          upkeep = clock.fork(() -> keepUp(staged, answer));
        }
      }
    } finally {
      upkeep.close();
      // Its review of the takedowns may not run beside the next copy's sweep.
      isCopyDue.exceptionally(_ -> false).join();
    }
  }

  /** Takes one poll's messages, and says whether nothing was lost. */
  private boolean poll(Connector.Reader reader) throws Exception {
    long askedAt = clock.nanoTime();
    List<RowMessage> rows = new ArrayList<>();
    Message.Barrier barrier = null;
    for (Message message : reader.poll()) {
      switch (message) {
        case Message.Row row -> rows.add(new RowMessage(row.id(), row.version(), row.fields()));
        case Message.Removal gone -> rows.add(new RowMessage(gone.id(), gone.version(), null));
        case Message.Barrier next -> barrier = next;
        case Message.Loss loss -> {
          openGap(loss);
          return false;
        }
      }
    }
    stage(rows);
    if (barrier != null) {
      pass(barrier, askedAt);
    }
    if (rows.isEmpty()) {
      clock.sleep(IDLE);
    }
    return true;
  }

  /** Returns once each row is in staging, or is a dead letter whose value is withheld. */
  private void stage(List<RowMessage> rows) throws InterruptedException {
    List<ItemId> ids = new ArrayList<>();
    try (Sink sink = new Sink(context, Origin.live(activity.name()), activity)) {
      for (RowMessage row : rows) {
        Reading reading = row.read(context.configuration(), group);
        sink.take(reading);
        Target target = reading.target();
        if (target != null) {
          ids.add(target.id());
        }
      }
      sink.flush();
    }
    if (copy != null) {
      copy.found(ids);
    }
  }

  private void openGap(Message.Loss loss) throws InterruptedException {
    activity.enter("starting", "");
    String reason = activity.secrets().redact(loss.reason()) + ". All rows are being read anew";
    context.gaps().open(Doubt.LOSS, activity.name(), group.id(), "", reason);
  }

  private void pass(Message.Barrier barrier, long askedAtNanos) throws InterruptedException {
    if (copy != null) {
      if (!copy.sweep()) {
        return;
      }
      // In this order, a crash between the two only repeats the copy.
      checkpoint.update(_ -> barrier.checkpoint());
      copy.endGaps();
      copy = null;
    }
    reached = barrier.checkpoint();
    activity.enter("running", "");
    if (barrier.isAtEnd()) {
      lag.logEndsAt(reached, askedAtNanos);
      lag.pass(_ -> true);
    }
  }

  /**
   * Stores the checkpoint, and looks for gaps that others have opened. It runs beside the stream,
   * which must go on while the control group is away.
   */
  private void keepUp(@Nullable String staged, CompletableFuture<Boolean> isCopyDue) {
    try {
      if (staged != null) {
        checkpoint.update(_ -> staged);
      }
      takedowns.review();
      isCopyDue.complete(Copy.isDue(context, activity.name(), group));
    } catch (UnavailableException | InterruptedException e) {
      isCopyDue.complete(false);
    } catch (RuntimeException | Error e) {
      isCopyDue.completeExceptionally(e);
    }
  }
}
