package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.outside.SourceServers;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The changes that a reply must show, under any fault, unless it is marked. One is due 5 s after
 * its acknowledgement. A source's change has 5 s to reach staging before that.
 */
final class Overdue {
  private final Floors<Lane> acknowledged = new Floors<>();
  private final Floors<Lane> committed = new Floors<>();
  private boolean lagging;
  private List<String> staleSources = List.of();

  void note(Event.Write write) {
    write.forEach((change, answer) -> {
      if (answer.equals(Event.Answer.COMMITTED)) {
        committed.raise(change.lane(), Lane.provisional(change.version()), write);
      } else if (answer.isApplied() || answer.outcome().equals("duplicate")) {
        acknowledged.raise(change.lane(), change.staged(answer), write);
      }
    });
  }

  /** Turns to the next reply, in the order of the reads' starts. */
  void judge(Event.Read read, JsonNode reply) {
    acknowledged.advanceTo(read.start() - Checker.PROMISED.toNanos());
    committed.advanceTo(read.start() - 2 * Checker.PROMISED.toNanos());
    lagging = reply.path("lagging").asBoolean(false);
    staleSources = reply.path("stale_sources").valueStream().map(JsonNode::asString).toList();
  }

  /** A table's row that is deleted by now may have left no trace, as in {@link Ledger#isFinal}. */
  boolean isLackedBy(Lane lane, long shown) {
    long due = of(lane).position();
    boolean emptied = lane.group() == Group.TABLE && Lane.version(due) == Group.EMPTIED;
    return shown < due && !(emptied && shown == 0);
  }

  /** What that reply must show of a lane. */
  Floors.Floor of(Lane lane) {
    if (lagging) {
      return Floors.NONE;
    }
    String source =
        lane.group() == Group.TOPIC ? SourceServers.BROKER_SOURCE : SourceServers.DATABASE_SOURCE;
    Floors.Floor written = acknowledged.get(lane);
    Floors.Floor logged = staleSources.contains(source) ? Floors.NONE : committed.get(lane);
    return logged.position() > written.position() ? logged : written;
  }
}
