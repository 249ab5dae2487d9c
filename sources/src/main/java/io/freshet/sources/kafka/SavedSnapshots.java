package io.freshet.sources.kafka;

import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.sources.kafka.rows.ChildTables;
import io.freshet.sources.kafka.rows.HistoryRows;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.kafka.sweep.UnendedSnapshot;
import io.freshet.sources.kafka.watch.Findings;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A source's {@link SnapshotLog}, {@link ChildTables}, {@link HistoryRows.Ends} and vouched
 * settings in a backup. It names only places in topics, so a restored cluster of any shape goes on
 * with it as after a restart.
 */
public final class SavedSnapshots {
  /**
   * @param group its name, as ids may change
   */
  private record Saved(
      String group,
      Map<String, SnapshotLog.Table> tables,
      @Nullable Long givenUp,
      @Nullable ChildTables children,
      @Nullable String vouched,
      HistoryRows.@Nullable Ends ends) {}

  private SavedSnapshots() {}

  public static Optional<JsonNode> read(Context context, String source, GroupSpec group)
      throws InterruptedException {
    Map<String, SnapshotLog.Table> tables =
        SnapshotLog.tablesUnder(context.metadata(), SnapshotLog.prefixOf(source, group.id()));
    ChildTables children = ChildTables.stored(context, group.id()).get();
    String vouched = Findings.vouched(context, source).get();
    HistoryRows.Ends ends = HistoryRows.Ends.stored(context, group.id()).get();
    if (tables.isEmpty() && children == null && vouched == null && ends == null) {
      return Optional.empty();
    }
    Long givenUp = UnendedSnapshot.givenUp(context, source, group.id()).get();
    return Optional.of(
        Json.MAPPER.valueToTree(new Saved(group.name(), tables, givenUp, children, vouched, ends)));
  }

  public static void restore(Context context, String source, GroupSpec group, JsonNode value)
      throws InterruptedException {
    Saved saved = Json.MAPPER.treeToValue(value, Saved.class);
    for (Map.Entry<String, SnapshotLog.Table> table : saved.tables().entrySet()) {
      String key = SnapshotLog.prefixOf(source, group.id()) + table.getKey();
      new Stored<>(context.metadata(), key, SnapshotLog.Table.class).update(_ -> table.getValue());
    }
    ChildTables children = saved.children();
    if (children != null) {
      ChildTables.stored(context, group.id())
          .update(now ->
              now != null && now.tables().size() > children.tables().size() ? now : children);
    }
    HistoryRows.Ends ends = saved.ends();
    if (ends != null) {
      HistoryRows.Ends.stored(context, group.id()).update(ends::addedTo);
    }
    String vouched = saved.vouched();
    if (vouched != null) {
      Findings.vouched(context, source).update(_ -> vouched);
    }
    Long givenUp = saved.givenUp();
    if (givenUp != null) {
      UnendedSnapshot.givenUp(context, source, group.id()).update(_ -> givenUp);
    }
  }
}
