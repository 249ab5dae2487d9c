package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Shown;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Two answers that name the same cut must show an item alike. A replica that serves past the cut
 * makes reads go back only if it is ahead for longer than a request takes, but it breaks this at
 * once.
 */
final class CutCheck {
  private record Key(String cut, Item item) {}

  private record Sighting(int groupsHash, Event.Read read) {}

  private final Map<Key, Sighting> first = new HashMap<>();
  private final Findings findings;

  CutCheck(Findings findings) {
    this.findings = findings;
  }

  void check(Event.Read read, JsonNode json, List<Shown> hits) {
    String cut = json.path("cut").asString("");
    for (Shown hit : cut.isEmpty() ? List.<Shown>of() : hits) {
      Sighting sighting = new Sighting(hit.json().path("groups").toString().hashCode(), read);
      Sighting other = first.putIfAbsent(new Key(cut, hit.item()), sighting);
      if (other != null && other.groupsHash() != sighting.groupsHash()) {
        findings.add(
            Findings.Promise.EXACT_CUT,
            "%s and %s both name cut %s, and differ on %s"
                .formatted(other.read(), read, cut, hit.item()));
      }
    }
  }
}
