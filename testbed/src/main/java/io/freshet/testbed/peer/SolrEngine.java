package io.freshet.testbed.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.load.Http;
import io.freshet.testbed.text.Corpus;
import io.freshet.testbed.text.Engine;
import java.net.URLEncoder;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/** Solr's requests. The rest of a search's parameters are defaults in {@code solrconfig.xml}. */
public final class SolrEngine implements Engine {
  private static final String UPDATE = SolrNode.CORE + "/update";

  @Override
  public void load(Http http, List<Corpus.Item> items) {
    http.post(0, UPDATE, JsonMapper.shared().valueToTree(items)).require("load Solr");
  }

  /** One segment is the fastest to search, and updates in place leave it whole. */
  @Override
  public void finishLoading(Http http, int items) {
    http.get(0, UPDATE + "?optimize=true&maxSegments=1").require("merge Solr's segments");
  }

  @Override
  public Http.Reply update(Http http, List<Integer> items, long version) {
    ArrayNode changes = JsonMapper.shared().createArrayNode();
    for (Integer item : items) {
      changes.addObject().put("id", item.toString()).putObject("downloads").put("set", version);
    }
    return http.post(0, UPDATE + "?update.partial.requireInPlace=true", changes);
  }

  @Override
  public Http.Reply search(Http http, Corpus.Question question) {
    return http.get(
        0,
        SolrNode.CORE
            + "/select?q="
            + URLEncoder.encode(question.text(), UTF_8)
            + "&fq="
            + URLEncoder.encode("year:[" + question.since() + " TO *]", UTF_8));
  }

  @Override
  public JsonNode hits(JsonNode reply) {
    return reply.path("response").path("docs");
  }
}
