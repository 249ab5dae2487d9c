package io.freshet.testbed.scenario;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Window;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Searches for the listings that change, checks each hit, and times each change. */
final class ListingWatch {
  private static final int IDS_A_SEARCH = 100;

  private record Edit(long version, long madeAtNanos) {}

  private final Http http;
  private final Findings findings;
  private final Window window;
  private final List<String> hot;
  private final ListMultimap<String, Edit> unseen = LinkedListMultimap.create();
  private final Multiset<String> timesFound = HashMultiset.create();
  private int searches;

  ListingWatch(Driver driver, Window window, List<String> hot) {
    http = driver.target().http();
    findings = driver.findings();
    this.window = window;
    this.hot = hot;
  }

  /** Its time runs from now, so a wait for its acknowledgement counts too. */
  synchronized void expect(String id, long version) {
    unseen.put(id, new Edit(version, System.nanoTime()));
  }

  synchronized Set<String> unseen() {
    return Set.copyOf(unseen.keySet());
  }

  /** One thread calls it. A search that fails finds nothing. */
  void look() {
    searches++;
    for (List<String> ids :
        Iterables.partition(Sets.union(Set.copyOf(hot), unseen()), IDS_A_SEARCH)) {
      for (JsonNode hit : search(ids, Map.of())) {
        if (hit.at("/groups/safety/fields").isObject()) {
          see(hit.path("id").asString(), versionOf(hit));
        }
      }
    }
  }

  private synchronized void see(String id, long version) {
    timesFound.add(id);
    String series = id.startsWith(ListingServices.HOT) ? "hot_listing" : "listing";
    List<Edit> edits = unseen.get(id);
    while (!edits.isEmpty() && edits.getFirst().version() <= version) {
      window.timeSince(Measurement.FRESHNESS + series, edits.removeFirst().madeAtNanos());
    }
  }

  /** Of all searches, the share that found the hot item which was found least. */
  synchronized double leastShareFound() {
    return (double) hot.stream().mapToInt(timesFound::count).min().orElseThrow() / searches;
  }

  void checkNotOlder(String id, long announced, String token) {
    for (JsonNode hit : search(List.of(id), Map.of("wait_for", token))) {
      findings.require(
          Check.READS_NEVER_GO_BACKWARDS,
          versionOf(hit) >= announced,
          () -> hit + " is older than the announced version " + announced);
    }
  }

  /** Its filter passes no listing that is pending. */
  private JsonNode search(List<String> ids, Map<String, String> options) {
    ObjectNode body = JsonMapper.shared().valueToTree(options);
    body.put("limit", ids.size())
        .putPOJO("filter", Map.of("id", ids, "listing.views", Map.of("gte", 1)));
    Http.Reply reply = http.post(http.pick(), "/v1/search", body);
    JsonNode hits =
        reply.isPassingFailure() ? body.arrayNode() : reply.require("search listings").path("hits");
    hits.forEach(this::check);
    return hits;
  }

  private void check(JsonNode hit) {
    JsonNode fields = ListingServices.fieldsOf(hit.path("id").asString(), versionOf(hit));
    JsonNode judged = hit.at("/groups/safety/fields/of");
    findings.require(
        Check.VALUES_BELONG_TO_VERSIONS,
        fields.equals(hit.at("/groups/listing/fields")) && judged.equals(fields.path("title")),
        () -> hit + " should have " + fields + ", and a verdict on that title");
  }

  private static long versionOf(JsonNode hit) {
    return hit.at("/groups/listing/version").asLong();
  }
}
