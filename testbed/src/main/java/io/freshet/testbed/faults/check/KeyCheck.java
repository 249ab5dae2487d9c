package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A key never does more than its role allows, and every node soon knows that it was made or
 * revoked. A node that has lost the control group may know late, so that part is not judged from
 * the first fault until 30 s after the last.
 */
final class KeyCheck {
  private static final long SPREAD = Duration.ofSeconds(2).toNanos();
  private static final long AFTER_CONTACT = Duration.ofSeconds(30).toNanos();

  private KeyCheck() {}

  /**
   * @param events in the order of their starts
   */
  static void check(List<Event> events, Findings findings) {
    Map<String, Event.KeyChange> made = new HashMap<>();
    Map<String, Event.KeyChange> revoked = new HashMap<>();
    Event.only(Event.KeyChange.class, events)
        .forEach(change -> (change.revoked() ? revoked : made).put(change.key(), change));
    List<Event.Act> acts = Event.only(Event.Act.class, events);
    boolean struck = acts.stream().anyMatch(act -> !act.nodes().isEmpty());
    for (Event.KeyUse use : Event.only(Event.KeyUse.class, events)) {
      boolean excused =
          struck
              && use.end() > acts.getFirst().start()
              && use.start() < acts.getLast().end() + AFTER_CONTACT + SPREAD;
      Event.KeyChange making = made.get(use.key());
      Event.KeyChange revoking = revoked.get(use.key());
      boolean valid = isKnown(making, use) && (revoking == null || revoking.start() > use.end());
      if (use.status() == 200 && use.beyondRole() != null) {
        findings.add(Promise.KEYS, use + " passed beyond its role");
      } else if (use.status() == 200 && isKnown(revoking, use) && !excused) {
        findings.add(Promise.KEYS, use + " passed after " + revoking);
      } else if (use.status() == 401 && valid && !excused) {
        findings.add(Promise.KEYS, use + " was refused after " + making);
      }
    }
  }

  private static boolean isKnown(Event.@Nullable KeyChange change, Event.KeyUse use) {
    return change != null && use.start() > change.end() + SPREAD;
  }
}
