package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Shown;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges the answers to writes, and reads of staging, against all that was known before them. */
final class StagingCheck {
  private final Floors<Lane> staged;
  private final Findings findings;

  StagingCheck(Floors<Lane> staged, Findings findings) {
    this.staged = staged;
    this.findings = findings;
  }

  void check(Event.Write write) {
    write.forEach((change, answer) -> {
      if (answer.needsResend() || answer.equals(Event.Answer.COMMITTED)) {
        return;
      }
      Floors.Floor floor = staged.get(change.lane());
      long position = change.staged(answer);
      Promise broken = judge(change, answer, floor.position(), position);
      if (broken != null) {
        findings.add(
            broken,
            "%s, sent to node %d at %s, got %s %s, after %s from %s"
                .formatted(
                    change,
                    write.node(),
                    Event.seconds(write.start()),
                    answer,
                    write.trouble(),
                    change.lane().describe(floor.position()),
                    floor.source()));
      }
      if (answer.isAcknowledgement()) {
        staged.raise(change.lane(), position, write);
      }
    });
  }

  private static @Nullable Promise judge(
      Change change, Event.Answer answer, long floor, long position) {
    boolean conflict = answer.outcome().equals("conflict");
    boolean deleted = answer.outcome().equals("deleted");
    if (!answer.isAcknowledgement()
        || (conflict && change.kind() != Change.Kind.EXPECT && change.kind() != Change.Kind.AS_OF)
        || (deleted && change.item().pool() != Item.Pool.DOOMED)) {
      return Promise.TRUE_ANSWERS;
    }
    if (floor == Lane.DELETED) {
      return position == Lane.DELETED && !answer.isApplied() ? null : Promise.STAYS_DELETED;
    }
    // A lookup may bring a value before its announcement does, and answers for it.
    boolean appliedTooLow =
        answer.isApplied() && position <= floor && change.kind() != Change.Kind.ANNOUNCE;
    if (appliedTooLow || (conflict && position < floor)) {
      return switch (change.kind()) {
        case BULK -> Promise.BULK_LOSES;
        case EXPECT -> Promise.LINEARIZABLE;
        case PUT, ANNOUNCE, DELETE, ADD, AS_OF -> Promise.DURABLE;
      };
    }
    return null;
  }

  void check(Event.Read read, List<Shown> rows) {
    Item item = read.question().items().getFirst();
    for (Group group : Group.values()) {
      Lane lane = new Lane(item, group);
      if (group == Group.CREATOR && item.pool() != Item.Pool.CREATOR) {
        continue;
      }
      long position = rows.isEmpty() ? 0 : rows.getFirst().position(group);
      Floors.Floor floor = staged.get(lane);
      if (position < floor.position()) {
        findings.add(
            floor.position() == Lane.DELETED ? Promise.STAYS_DELETED : Promise.DURABLE,
            "%s: %s has %s, after %s from %s"
                .formatted(
                    lane,
                    read,
                    lane.describe(position),
                    lane.describe(floor.position()),
                    floor.source()));
      }
      staged.raise(lane, position, read);
    }
  }
}
