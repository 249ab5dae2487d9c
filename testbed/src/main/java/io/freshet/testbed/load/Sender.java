package io.freshet.testbed.load;

import io.freshet.cli.CommandException;
import io.freshet.model.Outcome;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Target.Lane;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Sends a batch until each of its writes has a final answer, and enters those in the ledger. */
record Sender(Target target, Ledger ledger, Findings findings) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A first load cannot be resumed, and a shard that loses its builder may stand for minutes. */
  private static final Duration PATIENCE_OF_A_LOAD = Duration.ofMinutes(6);

  private static final long FIRST_PAUSE_MILLIS = 10;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  void send(List<Write> batch, Lane lane) {
    send(batch, lane, null);
  }

  /**
   * @param window counts the writes that had to be sent again, by their outcome
   */
  void send(List<Write> batch, Lane lane, @Nullable Window window) {
    Duration patience = lane == Lane.INITIAL ? PATIENCE_OF_A_LOAD : PATIENCE;
    long pause = FIRST_PAUSE_MILLIS;
    long lastProgress = System.nanoTime();
    List<Write> open = batch;
    while (true) {
      Target.Written written = target.write(Http.ANY, open, lane);
      List<Write> again = settle(open, written, lane);
      if (again.isEmpty()) {
        return;
      }
      if (window != null) {
        countRefusals(written, lane, window);
      }
      if (again.size() < open.size()) {
        lastProgress = System.nanoTime();
      } else if (System.nanoTime() - lastProgress > patience.toNanos()) {
        throw new CommandException(
            "the cluster has refused a batch for "
                + patience.toSeconds()
                + " s: "
                + written.reason());
      }
      open = again;
      Tasks.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause / 2, pause + 1)));
      pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
    }
  }

  private static void countRefusals(Target.Written written, Lane lane, Window window) {
    String counter = lane == Lane.LIVE ? "resent_changes" : "resent_bulk_rows";
    for (Outcome outcome : List.of(Outcome.THROTTLED, Outcome.UNAVAILABLE)) {
      int count = Collections.frequency(written.outcomes(), outcome);
      if (count > 0) {
        window.countFailure(counter, outcome.label(), count, System.nanoTime(), written.reason());
      }
    }
  }

  private List<Write> settle(List<Write> sent, Target.Written written, Lane lane) {
    List<Write> again = new ArrayList<>();
    for (int line = 0; line < sent.size(); line++) {
      Write write = sent.get(line);
      Outcome outcome = written.outcomes().get(line);
      if (outcome.asksForResend()) {
        again.add(write);
      } else if (outcome.isFailure()) {
        // The workload is valid, so the rest of the run would only repeat this.
        throw new CommandException(
            "a write to %s of %s was answered '%s': %s"
                .formatted(
                    write.group().label(),
                    Items.id(write.item()),
                    outcome.label(),
                    written.reason()));
      } else if (lane != Lane.INITIAL) { // The ledger assumes a first load.
        ledger.acknowledged(write);
      }
    }
    findings.pass(Check.WRITES_ACCEPTED, sent.size() - again.size());
    return again;
  }
}
