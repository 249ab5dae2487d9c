package io.freshet.sources.kafka;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Makes a dead letter of each takedown that a sweep or a truncation leaves standing, since its
 * source may have meant a pardon. The letter names no item, so it withholds nothing.
 */
record StandingTakedowns(Context context, Activity activity) implements Sweep.Standing {
  private static final String REASON =
      "this takedown's row is gone from its source. No delete was read, so it stands. To lift"
          + " it, write the row again with a value that does not hide. Then discard this letter: ";

  private record Takedown(ItemId id) implements Event {
    @Override
    public String position() {
      return "standing:" + Hashing.farmHashFingerprint64().hashBytes(id.utf8());
    }

    @Override
    public JsonNode content() {
      return Json.MAPPER.createObjectNode().put("id", id.toString());
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  /** Returns once the letters are durable. */
  @Override
  public List<Change> note(Map<ItemId, Cell> takedowns) throws InterruptedException {
    try (Sink sink = new Sink(context, Origin.live(activity.name()), activity)) {
      for (Map.Entry<ItemId, Cell> takedown : takedowns.entrySet()) {
        if (!takedown.getValue().isWithdrawn()) {
          String reason = REASON + Names.quote(takedown.getKey().toString());
          sink.reject(
              new Takedown(takedown.getKey()),
              new Rejection(null, takedown.getValue().group(), null, reason));
        }
      }
      sink.flush();
    }
    return List.of();
  }
}
