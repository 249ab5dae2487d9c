package io.freshet.testbed.text;

import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.JsonLines;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Freshet with its default settings, through its public HTTP interface alone. */
public final class FreshetEngine implements Engine {
  public static final String CONFIGURATION =
      """
      owner: package
      groups:
        package:
          fields:
            name: {type: text, weight: 3}
            summary: text
            year: long
        usage:
          fields: {downloads: long}
      """;

  private static final String CHANGES = "/v1/changes";
  private static final String SEARCH = "/v1/search";
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int MOST_PAUSES = 600;

  @Override
  public void load(Http http, List<Corpus.Item> items) {
    byte[] lines =
        JsonLines.of(
            items,
            (out, item) ->
                startChange(out, item.id(), "package", 1)
                    .writeStringProperty("name", item.name())
                    .writeStringProperty("summary", item.summary())
                    .writeNumberProperty("year", item.year())
                    .writeEndObject()
                    .writeEndObject());
    Http.Reply reply = http.call(0, "POST", CHANGES, lines);
    for (int pauses = 0; reply.isPassingFailure() && pauses < MOST_PAUSES; pauses++) {
      Tasks.sleep(PAUSE);
      reply = http.call(0, "POST", CHANGES, lines);
    }
    if (!reply.isOk()) {
      reply.require("load Freshet");
    }
  }

  @Override
  public void finishLoading(Http http, int items) {
    ObjectNode count = JsonMapper.shared().createObjectNode().put("count", true).put("limit", 1);
    for (int pauses = 0; pauses < MOST_PAUSES; pauses++) {
      Http.Reply reply = http.post(0, SEARCH, count);
      if (reply.isOk() && reply.json().path("total").asInt() == items) {
        return;
      }
      Tasks.sleep(PAUSE);
    }
    throw new CommandException("Freshet does not serve all the items that it was given");
  }

  @Override
  public Http.Reply update(Http http, List<Integer> items, long version) {
    return http.call(
        0,
        "POST",
        CHANGES,
        JsonLines.of(
            items,
            (out, item) ->
                startChange(out, item.toString(), "usage", version)
                    .writeNumberProperty("downloads", version)
                    .writeEndObject()
                    .writeEndObject()));
  }

  private static JsonGenerator startChange(
      JsonGenerator out, String id, String group, long version) {
    return out.writeStartObject()
        .writeStringProperty("id", id)
        .writeStringProperty("group", group)
        .writeNumberProperty("version", version)
        .writeObjectPropertyStart("fields");
  }

  @Override
  public Http.Reply search(Http http, Corpus.Question question) {
    ObjectNode body = JsonMapper.shared().createObjectNode();
    body.put("q", question.text()).put("limit", Corpus.PAGE).putArray("fields");
    body.putObject("filter").putObject("package.year").put("gte", question.since());
    return http.post(0, SEARCH, body);
  }

  @Override
  public JsonNode hits(JsonNode reply) {
    return reply.path("hits");
  }
}
