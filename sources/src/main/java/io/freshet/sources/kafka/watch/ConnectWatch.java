package io.freshet.sources.kafka.watch;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Failovers;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps asking Kafka Connect what no event shows: whether a connector's settings lose changes, and
 * whether a {@linkplain Failovers failover} did. A Connect that is away is no finding.
 */
public record ConnectWatch(KafkaSettings source, Context context) {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** The settings are read in one of so many periods. */
  private static final int PERIODS_A_CHECK = 10;

  public void run(Failovers failovers, Activity activity) throws InterruptedException {
    Secrets secrets = activity.secrets();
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
              context.isSince06()
                      && findings().review(source.upstream.ofConnectors(secrets), lossyAt, activity)
                  ? System.currentTimeMillis()
                  : 0;
          due = lossyAt == 0 ? PERIODS_A_CHECK : 0;
        }
      } catch (IOException | InvalidInputException _) {
        // Each doubt says what it waits for, and `sources check` why Connect does not answer.
      }
    }
  }

  private Findings findings() {
    return new Findings(source, context, Findings.Origin.CONNECTORS);
  }

  /** What its next look may open a gap for, unless the settings have one already. */
  public Optional<Problem> unreported() throws InterruptedException {
    try {
      return context.gaps().of(source.name, Doubt.LOSSY_SETTINGS).isEmpty()
          ? findings()
              .unvouched(source.upstream.ofConnectors(new Secrets()))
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

  /**
   * Takes an operator's word for the doubts that Connect leaves, and says whether there were any.
   */
  public boolean vouch() throws InterruptedException {
    List<Gap> open =
        context.gaps().ofSource(source.name).stream()
            .filter(gap ->
                Set.of(Doubt.LOSSY_SETTINGS, Doubt.LOST_BY_SETTINGS, Doubt.FAILOVER)
                    .contains(gap.kind()))
            .toList();
    for (Gap gap : open) {
      if (gap.kind() == Doubt.LOSSY_SETTINGS) {
        findings().vouch(gap);
      }
      context.gaps().end(Proof.OPERATORS_WORD, gap.group(), List.of(gap));
    }
    return !open.isEmpty();
  }

  /** The same for settings that have no gap until the upgrade is finished. */
  public boolean vouchAhead() throws InterruptedException {
    ConnectCheck connect = source.connectCheck;
    try {
      Optional<Problem> loss =
          connect == null || !source.isDebezium || context.isSince06()
              ? Optional.empty()
              : findings().unvouched(source.upstream.ofConnectors(new Secrets()));
      if (loss.isPresent()) {
        findings().vouch(findings().gapOf(loss.get()));
      }
      return loss.isPresent();
    } catch (IOException | InvalidInputException _) {
      return false;
    }
  }
}
