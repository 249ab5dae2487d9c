package io.freshet.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Stored;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps asking Kafka Connect what no event shows: whether a connector's settings lose changes, and
 * whether a {@linkplain Failovers failover} did. A Connect that is away is no finding.
 */
record ConnectWatch(KafkaSource source, Context context) {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** The settings are read in one of so many periods. */
  private static final int PERIODS_A_CHECK = 10;

  void run(Failovers failovers, Secrets secrets) throws InterruptedException {
    ConnectCheck connect = source.connectCheck;
    long lossyAt = 0;
    for (int due = 0; connect != null && source.isDebezium; due--, Thread.sleep(PERIOD)) {
      try {
        failovers.review(connect, secrets);
        if (due <= 0) {
          for (String topic : source.topics) {
            new CopiedTables(context, connect, secrets).note(topic);
          }
          // Release 0.5.0 could not end such a gap, so until the finish only that command asks.
          lossyAt =
              context.isSince06() && review(connect.losses(secrets, source.topics), lossyAt)
                  ? System.currentTimeMillis()
                  : 0;
          due = lossyAt == 0 ? PERIODS_A_CHECK : 0;
        }
      } catch (IOException | InvalidInputException _) {
        // Each doubt says what it waits for, and `sources check` why Connect does not answer.
      }
    }
  }

  /**
   * Says whether the settings lose changes.
   *
   * @param lossyAt the time of the last look, if that found them to; else 0
   */
  private boolean review(List<Problem> losses, long lossyAt) throws InterruptedException {
    List<Gap> found = unvouched(losses).stream().map(this::gapOf).toList();
    for (Gap gap : found) {
      context.gaps().add(gap);
    }
    List<Gap> open = context.gaps().of(source.name, Doubt.LOSSY_SETTINGS);
    if (found.isEmpty() && !open.isEmpty()) {
      Gap left =
          Gap.of(
                  Doubt.LOST_BY_SETTINGS,
                  source.name,
                  source.group.id(),
                  "",
                  "Debezium's former settings may have lost changes. Have it take a snapshot or, if they lost none, run `freshet sources resume %s`"
                      .formatted(source.name))
              .datedAt(lossyAt == 0 ? System.currentTimeMillis() : lossyAt);
      context
          .gaps()
          .replace(
              Proof.CLEAN_SCAN, open, left.withAccepted(open.stream().allMatch(Gap::accepted)));
      // A snapshot may have been swept before this look.
      context
          .gaps()
          .end(
              Proof.RELOAD,
              left.group(),
              new SnapshotLog(source, context, () -> {}).mendedAmong(List.of(left)));
    }
    return !found.isEmpty();
  }

  /** The findings as one, unless there are none or an operator has vouched for just these. */
  Optional<Problem> unvouched(List<Problem> losses) throws InterruptedException {
    String vouched = losses.isEmpty() ? null : vouched(context, source.name).get();
    return asOne(losses).filter(problem -> !gapOf(problem).cause().equals(vouched));
  }

  /** What its next look may open a gap for, unless the settings have one already. */
  Optional<Problem> unreported(ConnectCheck connect) throws InterruptedException {
    try {
      return context.gaps().of(source.name, Doubt.LOSSY_SETTINGS).isEmpty()
          ? unvouched(connect.losses(new Secrets(), source.topics))
              .map(loss ->
                  new Problem(
                      loss.what(),
                      "%s, and take a snapshot. If that is deliberate, run `freshet sources resume %s`"
                          .formatted(loss.fix(), source.name)))
          : Optional.empty();
    } catch (IOException | InvalidInputException _) {
      return Optional.of(
          new Problem(
              "Kafka Connect shows no running connector, so its settings may yet be found to lose changes",
              "start it, or give the source `on_gap: serve`"));
    }
  }

  static Optional<Problem> asOne(List<Problem> losses) {
    return losses.stream()
        .reduce((one, other) -> new Problem(one.what(), one.fix() + ", " + other.fix()));
  }

  private Gap gapOf(Problem loss) {
    String text = loss.what() + "; " + loss.fix();
    return Gap.of(
        Doubt.LOSSY_SETTINGS,
        source.name,
        source.group.id(),
        Hashing.farmHashFingerprint64().hashString(text, UTF_8).toString(),
        "%s. If that is deliberate, run `freshet sources resume %s`".formatted(text, source.name));
  }

  /**
   * Takes an operator's word for the doubts that Connect leaves, and says whether there were any.
   */
  boolean vouch() throws InterruptedException {
    List<Gap> open =
        context.gaps().ofSource(source.name).stream()
            .filter(gap ->
                Set.of(Doubt.LOSSY_SETTINGS, Doubt.LOST_BY_SETTINGS, Doubt.FAILOVER)
                    .contains(gap.kind()))
            .toList();
    for (Gap gap : open) {
      if (gap.kind() == Doubt.LOSSY_SETTINGS) {
        vouched(context, source.name).update(_ -> gap.cause());
      }
      context.gaps().end(Proof.OPERATORS_WORD, gap.group(), List.of(gap));
    }
    return !open.isEmpty();
  }

  /** The same for settings that have no gap until the upgrade is finished. */
  boolean vouchAhead() throws InterruptedException {
    ConnectCheck connect = source.connectCheck;
    try {
      Optional<Problem> loss =
          connect == null || !source.isDebezium || context.isSince06()
              ? Optional.empty()
              : unvouched(connect.losses(new Secrets(), source.topics));
      if (loss.isPresent()) {
        vouched(context, source.name).update(_ -> gapOf(loss.get()).cause());
      }
      return loss.isPresent();
    } catch (IOException | InvalidInputException _) {
      return false;
    }
  }

  /** The cause of the gap whose settings are deliberate. */
  static Stored<String> vouched(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/vouched-settings/" + source, String.class);
  }
}
