package io.freshet.testbed.load;

import io.freshet.cli.CommandException;
import io.freshet.model.Outcome;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Target.Lane;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Sends a batch until each of its writes has a final answer, and enters those in the ledger. */
record Sender(Target target, Ledger ledger, Findings findings) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long FIRST_PAUSE_MILLIS = 10;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  /** Returns how many writes had to be sent again. */
  int send(List<Write> batch, Lane lane) {
    int resent = 0;
    long pause = FIRST_PAUSE_MILLIS;
    long lastProgress = System.nanoTime();
    List<Write> open = batch;
    while (true) {
      Target.Written written = target.write(target.http().pick(), open, lane);
      List<Write> again = settle(open, written);
      if (again.isEmpty()) {
        return resent;
      }
      if (again.size() < open.size()) {
        lastProgress = System.nanoTime();
      } else if (System.nanoTime() - lastProgress > PATIENCE.toNanos()) {
        throw new CommandException(
            "the cluster has refused a batch for "
                + PATIENCE.toSeconds()
                + " s: "
                + written.reason());
      }
      resent += again.size();
      open = again;
      Tasks.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause / 2, pause + 1)));
      pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
    }
  }

  private List<Write> settle(List<Write> sent, Target.Written written) {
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
      } else {
        ledger.acknowledged(write);
      }
    }
    findings.pass(Check.WRITES_ACCEPTED, sent.size() - again.size());
    return again;
  }
}
