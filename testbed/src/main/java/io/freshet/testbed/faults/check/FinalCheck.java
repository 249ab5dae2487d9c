package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.history.Shown;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Compares the last pass, over staging and through every node, with what was acknowledged. */
final class FinalCheck {
  private final Ledger ledger;
  private final Findings findings;
  private final Set<Item> staged = new HashSet<>();
  private final Set<Item> searched = new HashSet<>();

  FinalCheck(Ledger ledger, Findings findings) {
    this.ledger = ledger;
    this.findings = findings;
  }

  void check(Event.Read read, List<Shown> records) {
    boolean served = read.question().kind() != Question.Kind.STAGED;
    (served ? searched : staged).addAll(read.question().items());
    Set<Item> missing = new LinkedHashSet<>(read.question().items());
    for (Shown shown : records) {
      missing.remove(shown.item());
      for (Group group : Group.values()) {
        Lane lane = shown.lane(group);
        if (!ledger.isFinal(lane, shown.position(group))) {
          findings.add(
              Promise.CONVERGES,
              "%s should have %s, but %s has %s"
                  .formatted(lane, lane.describe(ledger.acknowledged(lane)), read, shown.json()));
        }
      }
    }
    missing.stream()
        .filter(item -> !served || ledger.isVisible(item))
        .forEach(item -> findings.add(Promise.CONVERGES, item + " is missing from " + read));
  }

  /** A pass that skipped an item proves nothing about it. */
  void requireWholePass() {
    for (Item item : ledger.items()) {
      if (!staged.contains(item)
          || !(searched.contains(item) || item.pool() == Item.Pool.CREATOR)) {
        findings.add(Promise.CONVERGES, item + " could not be read at the end");
      }
    }
  }
}
