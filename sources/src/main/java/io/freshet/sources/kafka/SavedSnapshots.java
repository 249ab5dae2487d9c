package io.freshet.sources.kafka;

import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A source's {@link SnapshotLog} in a backup. It names only places in topics, so a restored cluster
 * of any shape goes on with it as after a restart.
 */
public final class SavedSnapshots {
  /**
   * @param group its name, as ids may change
   */
  private record Saved(
      String group, Map<String, SnapshotLog.Table> tables, @Nullable Long givenUp) {}

  private SavedSnapshots() {}

  public static Optional<JsonNode> read(Context context, String source, GroupSpec group)
      throws InterruptedException {
    Map<String, SnapshotLog.Table> tables =
        SnapshotLog.tablesUnder(context.metadata(), SnapshotLog.prefixOf(source, group.id()));
    if (tables.isEmpty()) {
      return Optional.empty();
    }
    Long givenUp = UnendedSnapshot.givenUp(context, source, group.id()).get();
    return Optional.of(Json.MAPPER.valueToTree(new Saved(group.name(), tables, givenUp)));
  }

  public static void restore(Context context, String source, GroupSpec group, JsonNode value)
      throws InterruptedException {
    Saved saved = Json.MAPPER.treeToValue(value, Saved.class);
    for (Map.Entry<String, SnapshotLog.Table> table : saved.tables().entrySet()) {
      String key = SnapshotLog.prefixOf(source, group.id()) + table.getKey();
      new Stored<>(context.metadata(), key, SnapshotLog.Table.class).update(_ -> table.getValue());
    }
    Long givenUp = saved.givenUp();
    if (givenUp != null) {
      UnendedSnapshot.givenUp(context, source, group.id()).update(_ -> givenUp);
    }
  }
}
