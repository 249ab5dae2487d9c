package io.freshet.sources.kafka.watch;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.compare.ReaderWatch;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Activity.Relay;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A topic is silent while Debezium is down, too. So a source with {@code connect} counts as current
 * only as far as Kafka Connect has shown its connectors' tasks to run, and its database, if it has
 * a login, has not shown one to be absent. Nothing is lost meanwhile, so replies name the source,
 * and no search is refused.
 */
public final class TaskWatch {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** An answer holds until the next is due, so that asking adds nothing to a source's lag. */
  private static final long HOLDS_NANOS = PERIOD.multipliedBy(2).toNanos();

  /** A task shows as running before it has sent what has piled up. It gets at most this long. */
  private static final long CATCHING_UP_NANOS = Duration.ofSeconds(10).toNanos();

  /** Finding the writers takes a request for each of Connect's connectors, so it is rarer. */
  private static final int PERIODS_A_LISTING = 20;

  private static final int PERIODS_A_LISTING_IN_TROUBLE = 3;

  private static final String REMEDY =
      ", so no change arrives; read its status in Kafka Connect, and restart or resume it";
  private static final String UNANSWERED = "Kafka Connect has yet to show that Debezium runs";

  private final KafkaSettings source;
  private final ConnectCheck connect;
  private final Activity activity;
  private final Supplier<Optional<String>> absentReader;
  private Set<String> writers = Set.of();
  private Optional<String> whyNoWriters = Optional.empty();
  private int listingDue;

  private TaskWatch(
      KafkaSettings source,
      ConnectCheck connect,
      Activity activity,
      Supplier<Optional<String>> absentReader) {
    this.absentReader = absentReader;
    this.source = source;
    this.connect = connect;
    this.activity = activity;
  }

  /** Call it before the topics are read. */
  public static Running start(KafkaSettings source, Activity activity) {
    ConnectCheck connect = source.connectCheck;
    if (connect == null || !source.isDebezium) {
      return () -> {};
    }
    activity.relayedBy(new Relay(null, UNANSWERED));
    ReadOnlyLogin login = source.upstream.login();
    if (login == null) {
      return new TaskWatch(source, connect, activity, Optional::empty).start();
    }
    Secrets secrets = activity.secrets();
    ReaderWatch readers =
        new ReaderWatch(
            login,
            secrets,
            () ->
                ImmutableSet.copyOf(
                    Iterables.concat(connect.settingsOf(secrets, source.topics).values())));
    Task ofDatabase = Task.light("kafka-readers-" + source.name, activity, readers::run);
    Task ofConnect = new TaskWatch(source, connect, activity, readers::trouble).start();
    return () -> {
      ofDatabase.interrupt();
      ofConnect.close();
      ofDatabase.close();
    };
  }

  private Task start() {
    return Task.light("kafka-tasks-" + source.name, activity, this::run);
  }

  private void run() throws InterruptedException {
    @Nullable Long ranUntil = null;
    @Nullable Long failedAt = null;
    long trustedFrom = System.nanoTime();
    while (true) {
      long askedAt = System.nanoTime();
      Optional<String> trouble = trouble().or(absentReader);
      if (trouble.isPresent()) {
        listingDue = Math.min(listingDue, PERIODS_A_LISTING_IN_TROUBLE);
        failedAt = failedAt == null ? askedAt : failedAt;
        long now = System.nanoTime();
        trustedFrom = now + Math.min(now - failedAt, CATCHING_UP_NANOS);
        activity.relayedBy(new Relay(ranUntil, trouble.get()));
      } else if (askedAt - trustedFrom < 0) {
        activity.relayedBy(new Relay(ranUntil, "Debezium has only just begun to run again"));
      } else {
        failedAt = null;
        ranUntil = askedAt;
        activity.relayedBy(new Relay(askedAt + HOLDS_NANOS, UNANSWERED));
      }
      Thread.sleep(PERIOD);
    }
  }

  private Optional<String> trouble() {
    if (--listingDue <= 0) {
      listingDue = PERIODS_A_LISTING;
      try {
        writers =
            connect.neededWriters(activity.secrets(), source.topics, source.tables.size() > 1);
        whyNoWriters = Optional.empty();
      } catch (IOException | InvalidInputException e) {
        whyNoWriters = unanswered(e);
      }
    }
    try {
      return whyNoWriters.isPresent()
          ? whyNoWriters
          : connect.idleAmong(activity.secrets(), writers).map(what -> what + REMEDY);
    } catch (IOException | InvalidInputException e) {
      return unanswered(e);
    }
  }

  private static Optional<String> unanswered(Exception failure) {
    return Optional.of(
        "Kafka Connect does not show that Debezium runs: " + Activity.describe(failure));
  }
}
