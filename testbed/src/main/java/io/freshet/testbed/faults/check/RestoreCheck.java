package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Shown;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A restored cluster holds every write that was acknowledged before the last whole backup began,
 * and nothing that nobody wrote. It serves what it holds, and knows the adds that it has counted.
 */
final class RestoreCheck {
  private final Ledger before;
  private final AnswerCheck answers;
  private final Findings findings;

  /**
   * @param events in the order of their starts
   */
  RestoreCheck(List<Event> events, AnswerCheck answers, Findings findings) {
    long began =
        Event.only(Event.Backup.class, events).stream()
            .filter(Event.Backup::whole)
            .mapToLong(Event::start)
            .max()
            .orElse(0);
    before =
        new Ledger(
            Event.only(Event.Write.class, events).stream().filter(it -> it.end() < began).toList());
    this.answers = answers;
    this.findings = findings;
  }

  void check(Event.Restored restored) {
    Map<Item, Shown> rows = new HashMap<>();
    Map<Item, Shown> hits = new HashMap<>();
    for (Event.Read read : restored.reads()) {
      for (Shown shown : read.isAnswered() ? read.shown(read.json()) : List.<Shown>of()) {
        (read.question().isSearch() ? hits : rows).put(shown.item(), shown);
        if (!Arrays.stream(Group.values()).allMatch(group -> isKept(read, shown, group))) {
          findings.add(Promise.BACKUP, "restored too old, or untrue: " + shown.json());
        }
      }
    }
    for (Event.Write resend : restored.resends()) {
      resend.forEach((add, answer) -> {
        if (!answer.needsResend() && !answer.outcome().equals("duplicate")) {
          findings.add(
              Promise.BACKUP, add + " was sent again after the restore, and got " + answer);
        }
      });
    }
    before.items().stream()
        .filter(item -> !rows.containsKey(item))
        .forEach(item -> findings.add(Promise.BACKUP, item + " was not restored"));
    rows.forEach((item, row) -> {
      if (isVisible(row) != hits.containsKey(item)) {
        findings.add(Promise.BACKUP, "restored as " + row + ", and served as " + hits.get(item));
      }
    });
  }

  private boolean isKept(Event.Read read, Shown shown, Group group) {
    Lane lane = shown.lane(group);
    long position = shown.position(group);
    return answers.isTrue(read, shown, group)
        && (position >= before.acknowledged(lane) || before.isFinal(lane, position));
  }

  private static boolean isVisible(Shown row) {
    return row.version(Group.CATALOG) > 0
        && !row.isDeleted()
        && Stream.of(Group.MODERATION, Group.CREATOR)
            .map(row::version)
            .noneMatch(version -> version > 0 && Group.hides(version));
  }
}
