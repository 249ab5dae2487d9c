package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.load.Http;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Asks with query trees and aggregations, and through {@code /es} over all collections at once. */
final class Analyst implements Client {
  private static final String DASHBOARD =
      """
      {"size": 1000, "_source": ["catalog.rank", "catalog.origin"], "sort": {"catalog.rank": "desc"},
       "query": {"bool": {"filter": {"term": {"catalog.pool": "POOL"}},
                          "must": {"match": {"catalog.title": {"query": "titel", "fuzziness": 1}}}}},
       "aggs": {"origins": {"terms": {"field": "catalog.origin"},
                            "aggs": {"ranks": {"stats": {"field": "catalog.rank"}}}}}}\
      """;

  private final Recorder recorder;
  private final Http http;
  private final String run;

  Analyst(Recorder recorder, Http http, String run) {
    this.recorder = recorder;
    this.http = http;
    this.run = run;
  }

  @Override
  public void start(Pacer pacer) {
    pacer.read(
        Duration.ofMillis(100),
        random -> {
          Item.Pool pool = Item.WATCHED.get(random.nextInt(Item.WATCHED.size()));
          List<Item> items =
              IntStream.range(0, pool.size)
                  .mapToObj(number -> new Item(run, pool, number))
                  .toList();
          return random.nextBoolean()
              ? () -> recorder.ask(recorder.nextNode(), new Question(Question.Kind.TREE, items, 0))
              : () -> askAllCollections(items.getFirst().poolName());
        });
  }

  private void askAllCollections(String pool) {
    int node = recorder.nextNode();
    long start = recorder.now();
    Http.Reply reply =
        http.call(node, "POST", "/es/_search", DASHBOARD.replace("POOL", pool).getBytes(UTF_8));
    recorder.add(
        new Event.Dashboard(
            node, start, recorder.now(), reply.status(), new String(reply.body(), UTF_8)));
  }
}
