package io.freshet.testbed.faults.history;

import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One request of a {@link Script}. */
public record Line(String query, ObjectNode json) {
  public static ObjectNode about(String id) {
    return JsonNodeFactory.instance.objectNode().put("id", id);
  }

  public static ObjectNode put(String id, String group, long version, long rank) {
    ObjectNode line = about(id).put("group", group).put("version", version);
    line.putObject("fields").put("rank", rank);
    return line;
  }

  public boolean isBulk() {
    return query.contains("bulk=");
  }
}
