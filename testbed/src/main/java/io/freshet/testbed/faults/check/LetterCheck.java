package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Event;

/** Each event that cannot be used becomes one dead letter, and no other event does. */
final class LetterCheck {
  private LetterCheck() {}

  static void check(Event.Letters letters, Findings findings) {
    for (String event : letters.sent()) {
      long times = letters.kept().stream().filter(letter -> letter.contains(event)).count();
      if (times != 1) {
        findings.add(Findings.Promise.DEAD_LETTERS, event + " is kept " + times + " times");
      }
    }
    letters.kept().stream()
        .filter(letter -> letters.sent().stream().noneMatch(letter::contains))
        .forEach(letter ->
            findings.add(Findings.Promise.DEAD_LETTERS, "a good event is kept: " + letter));
  }
}
