package io.freshet.sources.kafka.watch;

import io.freshet.model.InvalidInputException;
import io.freshet.sources.capture.Objection;
import io.freshet.sources.kafka.connect.Upstream;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Holds a running source's server and tables against the list, about once a minute. */
public record DatabaseWatch(KafkaSettings source, Context context, Activity activity) {
  private static final Duration PERIOD = Duration.ofSeconds(50);
  private static final Duration IN_TROUBLE = Duration.ofSeconds(15);
  private static final Duration SECOND_LOOK = Duration.ofSeconds(5);

  public void run() throws InterruptedException {
    Findings findings = new Findings(source, context, Findings.Origin.DATABASE);
    if (source.upstream.login() == null) {
      // A login that has been taken away may have left a gap.
      if (source.isDebezium && context.isSince07()) {
        var _ = findings.review(List.of(), 0, activity);
      }
      return;
    }
    Optional<Problem> lastLoss = Optional.empty();
    long lossyAt = 0;
    while (true) {
      Duration pause = IN_TROUBLE;
      try {
        List<Objection> found = source.upstream.ofDatabase(activity.secrets());
        Optional<Problem> loss = Objection.lossAmong(found);
        // What cannot be seen may still lose changes, so it ends no gap.
        boolean isWhole = found.stream().noneMatch(it -> it.kind() == Objection.Kind.UNSEEN);
        // A connector alters its publication just after its start, so a loss must be seen twice.
        if (loss.isPresent() ? loss.equals(lastLoss) : isWhole) {
          boolean isLossy = findings.review(found, lossyAt, activity);
          lossyAt = isLossy ? System.currentTimeMillis() : 0;
          pause = isLossy || !isWhole ? IN_TROUBLE : PERIOD;
        } else {
          findings.show(found, activity);
          pause = loss.isPresent() ? SECOND_LOOK : IN_TROUBLE;
        }
        lastLoss = loss;
      } catch (SQLException | InvalidInputException e) {
        findings.show(List.of(Upstream.unreadable(e)), activity);
      } catch (IOException _) {
        // The source is behind while its connector does not run, and says why.
        pause = SECOND_LOOK;
      }
      Thread.sleep(pause);
    }
  }
}
