package io.freshet.sources.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A connector's row or removal, in the form that its dead letter keeps.
 *
 * @param fields null for a removal
 */
record RowMessage(String id, long version, @Nullable JsonNode fields) implements Event {
  static RowMessage of(JsonNode content) {
    return new RowMessage(
        content.path("id").asString(""), content.path("version").asLong(0), content.get("fields"));
  }

  /** The positions of one id sort by version. */
  @Override
  public String position() {
    return String.format(
        Locale.ROOT, "%019d-%s", version, Hashing.farmHashFingerprint64().hashString(id, UTF_8));
  }

  @Override
  public ObjectNode content() {
    ObjectNode content = Json.MAPPER.createObjectNode().put("id", id).put("version", version);
    return fields == null ? content : content.set("fields", fields);
  }

  @Override
  public boolean canBeReadAgain() {
    return false;
  }

  /** Its change, or why it has none, with as much as could be read. */
  Reading read(Configuration configuration, GroupSpec group) {
    ItemId item = null;
    Version named = null;
    try {
      item = ItemId.of(id);
      if (version < 0) {
        throw new InvalidInputException("a version may not be negative");
      }
      named = group.counted(Version.of(version));
      if (fields == null) {
        return Reading.of(this, Context.removal(configuration, item, group.id(), named));
      }
      byte[] line = Json.MAPPER.writeValueAsBytes(content().put("group", group.name()));
      return Reading.of(this, new ChangeReader(configuration).read(line, 0, line.length));
    } catch (InvalidInputException e) {
      return Reading.refused(
          this, new Rejection(item, group.id(), named, String.valueOf(e.getMessage())));
    }
  }
}
