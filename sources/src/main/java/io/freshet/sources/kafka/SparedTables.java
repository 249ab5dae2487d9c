package io.freshet.sources.kafka;

import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The letter of a truncation that kept rows of what are probably other tables. It comes with each
 * truncation in a shared topic, so it pauses nothing, and no resume or replay withdraws those rows.
 *
 * @param rows one of each such table
 */
record SparedTables(ReadEvent truncation, List<ItemId> rows) implements Event {
  private static final String REASON =
      "a table was truncated, and rows under other tables' names were kept. If one was its name"
          + " before a rename, send the truncation again with that name. Then discard this letter."
          + " One such row: ";

  /** Returns once the letter is durable. */
  static void report(
      Context context, Activity activity, int group, ReadEvent truncation, List<ItemId> rows)
      throws InterruptedException {
    if (rows.isEmpty()) {
      return;
    }
    String reason = REASON + Names.quote(rows.getFirst().toString());
    try (Sink sink = new Sink(context, Origin.live(activity.name()), activity)) {
      sink.reject(new SparedTables(truncation, rows), new Rejection(null, group, null, reason));
      sink.flush();
    }
  }

  @Override
  public String position() {
    return "spared:" + truncation.event().position();
  }

  @Override
  public JsonNode content() {
    ObjectNode content = Json.MAPPER.createObjectNode().set("truncation", truncation.content());
    rows.stream().map(ItemId::toString).forEach(content.putArray("rows")::add);
    return content;
  }

  @Override
  public boolean canBeReadAgain() {
    return false;
  }
}
