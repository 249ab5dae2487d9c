package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends one search to all nodes in the same instant, so that several answer at the same cut. */
final class Comparer implements Client {
  /** Each edit changes how rare the words of the titles are. */
  private static final List<String> SEARCHES =
      List.of(
          """
          {"q": "word0 word1 word2 word3 word4 word5", "match": "any", "fields": []}\
          """,
          """
          {"q": "title word1 name", "match": "any", "fields": [],
           "boost": {"catalog.rank": {"half": 8}}}\
          """,
          """
          {"q": "titel wor", "typos": true, "prefix": true, "fields": []}\
          """,
          """
          {"sort": ["creator.rank:desc", "catalog.origin"], "fields": []}\
          """);

  private final Recorder recorder;
  private final Http http;
  private final Operator operator;

  Comparer(Recorder recorder, Http http, Operator operator) {
    this.recorder = recorder;
    this.http = http;
    this.operator = operator;
  }

  @Override
  public void start(Pacer pacer) {
    List<Integer> all = IntStream.range(0, http.nodes()).boxed().toList();
    pacer.read(
        Duration.ofMillis(250),
        random -> {
          String search = SEARCHES.get(random.nextInt(SEARCHES.size()));
          return () -> ask(all, search, false);
        });
  }

  /** The cut stands still by now, so every node's answer is compared. */
  @Override
  public void finish() {
    SEARCHES.forEach(search -> ask(operator.liveNodes(), search, true));
  }

  private void ask(List<Integer> nodes, String text, boolean last) {
    JsonNode search = JsonMapper.shared().readTree(text);
    try (Tasks requests = new Tasks()) {
      nodes.forEach(node -> requests.start(() -> ask(node, search, last)));
    }
  }

  private void ask(int node, JsonNode search, boolean last) {
    long start = recorder.now();
    recorder
        .search(node, search)
        .ifPresent(answer -> {
          List<String> hits =
              answer
                  .path("hits")
                  .valueStream()
                  .map(hit -> hit.path("id").asString() + " " + hit.path("score"))
                  .toList();
          String cut = answer.path("cut").asString();
          recorder.add(
              new Event.Ranking(
                  node,
                  start,
                  recorder.now(),
                  search.toString(),
                  cut,
                  hits,
                  answer.has("provisional_scores"),
                  last));
        });
  }
}
