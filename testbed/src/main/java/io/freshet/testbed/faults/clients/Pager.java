package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Shown;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Pages through items that never change, mixed with hot ones, asking another node for each page.
 */
final class Pager implements Client {
  private static final int PAGE = 25;
  private static final int VERSIONS = 16;

  /** Far more than the matches fill, so that a cursor which never ends is cut short. */
  private static final int MOST_PAGES = 100;

  private final Recorder recorder;
  private final Http http;
  private final List<Item> still;
  private final String hotPool;

  Pager(Recorder recorder, Http http, String run) {
    this.recorder = recorder;
    this.http = http;
    still = Item.Pool.STILL.items(run);
    hotPool = new Item(run, Item.Pool.PLAIN, 0).poolName();
  }

  @Override
  public void create() {
    recorder.deliver(
        "", still.stream().map(item -> Change.put(item, 1 + item.number() % VERSIONS)).toList());
  }

  @Override
  public void start(Pacer pacer) {
    pacer.read(
        Duration.ofMillis(700),
        random -> {
          ObjectNode search = search(random.nextInt(3));
          return () -> walk(search, pacer);
        });
  }

  /** By a field, by id alone, or by words whose rarity shifts as the load goes on. */
  private ObjectNode search(int order) {
    ObjectNode search = JsonNodeFactory.instance.objectNode().put("limit", PAGE);
    search.putArray("fields");
    search
        .putObject("filter")
        .putArray("catalog.pool")
        .add(still.getFirst().poolName())
        .add(hotPool);
    if (order == 0) {
      search.putArray("sort").add("catalog.rank:desc");
    } else if (order == 1) {
      search.put("q", "title word0 word1 word2 word3").put("match", "any");
    }
    return search;
  }

  private void walk(ObjectNode search, Pacer pacer) {
    long start = recorder.now();
    ObjectNode request = search.deepCopy();
    List<Item> seen = new ArrayList<>();
    for (int pages = 0; pacer.isReading(); Tasks.sleep(Duration.ofMillis(50))) {
      Http.Reply reply = http.post(recorder.nextNode(), "/v1/search", request);
      if (reply.isOk()) {
        JsonNode page = reply.json();
        page.path("hits").forEach(hit -> seen.add(Shown.of(hit).item()));
        if (!page.hasNonNull("next") || ++pages == MOST_PAGES) {
          recorder.add(new Event.Walk(start, recorder.now(), search.toString(), still, seen));
          return;
        }
        request.set("after", page.path("next"));
      } else if (!Event.asksForRetry(reply.status())) {
        // An upgrade changes the scores, and so ends a cursor that is ordered by them.
        if (!(reply.status() == 400 && search.has("q") && wasUpgradedSince(start))) {
          recorder.failed("the page " + request + " got " + reply);
        }
        return;
      }
    }
  }

  private boolean wasUpgradedSince(long time) {
    return Event.only(Event.Act.class, recorder.history()).stream()
        .anyMatch(act -> act.what().equals(Event.Act.UPGRADE) && act.start() > time);
  }
}
