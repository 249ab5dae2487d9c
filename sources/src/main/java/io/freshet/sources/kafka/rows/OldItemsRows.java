package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.LogEvent;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.EarlyRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Without lives, only the database's log tells another table's row of an item from that of an
 * earlier one with its id. This step sees when the log has not told, and opens the {@linkplain
 * ReuseOfIds gap} that asks for a life. See journal/bugs/snapshot-shows-old-items-row.md.
 */
public final class OldItemsRows implements WriteStep {
  /**
   * Debezium's tables that nothing but their log ties to one item.
   *
   * @param ownersSource the name of one that may use an id again
   */
  public record Tables(String ownersSource, int owner, List<Integer> others) {
    /** Null if there are none. */
    public static @Nullable Tables of(Configuration configuration) {
      GroupSpec owner = requireNonNull(configuration.group(configuration.owner()));
      for (String name : configuration.sourcesOf(owner)) {
        JsonNode owning = requireNonNull(configuration.sources().get(name));
        List<Integer> others = new ArrayList<>();
        for (GroupSpec group : configuration.groups()) {
          if (hasOneRowPerItem(configuration, group)
              && configuration.sourcesOf(group).stream()
                  .map(other -> requireNonNull(configuration.sources().get(other)))
                  .anyMatch(other -> isDebezium(other) && !(hasLife(other) && hasLife(owning)))) {
            others.add(group.id());
          }
        }
        if (isDebezium(owning) && owning.path("reuses_ids").asBoolean(true) && !others.isEmpty()) {
          return new Tables(name, owner.id(), others);
        }
      }
      return null;
    }

    /** A connector's children belong to whichever item has their id. */
    static boolean hasOneRowPerItem(Configuration configuration, GroupSpec group) {
      return !group.many() && configuration.endsWithItsItem(group);
    }

    private static boolean isDebezium(JsonNode source) {
      return source.path("format").asString("").equals("debezium");
    }

    private static boolean hasLife(JsonNode source) {
      return source.path("paths").hasNonNull("life");
    }

    /** Whether it speaks of an item's own row, and is no change from the log. */
    public boolean isBesideLog(Change change) {
      LogEvent log = logOf(change);
      return change.group() == owner
          && (log == null
              ? change.stated().deletes() || change.stated() instanceof Change.Withdraw
              : isOfLaterSnapshot(log));
    }

    /** Whether such a change brings, changes or ends an item, at a moment that nothing states. */
    public boolean replacesItem(Change change, Row before) {
      Cell cell = before.cell(owner);
      boolean wasRead =
          change.lifeless() instanceof Change.Placed placed
              && (placed.place().isAtOrBefore(cell.marks().valueAt())
                  || placed.place().isAtOrBefore(cell.marks().lastDelete()));
      // A connector that starts over may have skipped a delete, and the insert of an equal row.
      LogEvent log = logOf(change);
      boolean startsOver = log != null && log.kind() == LogEvent.Kind.INITIAL_ROW;
      return !wasRead && (startsOver || !WaitingChanges.isContentOf(cell, change.stated()));
    }

    /** The change, which staging is to refuse if it would leave an unordered row. */
    public Change needingOrder(Change change) {
      return change.lifeless() instanceof Change.Placed placed
              && placed.log() != null
              && others.contains(change.group())
              && (isOfLaterSnapshot(placed.log()) || placed.log().images() != null)
          ? change.placedAt(placed.place(), placed.log().needingOrder())
          : change;
    }

    public boolean hasUnorderedRow(Row row) {
      return others.stream()
          .anyMatch(group -> EarlyRows.isUnordered(row.cell(group), row.cell(owner)));
    }

    private static boolean isOfLaterSnapshot(LogEvent log) {
      return log.kind() == LogEvent.Kind.LATER_ROW || log.aheadUntil() != 0;
    }

    private static @Nullable LogEvent logOf(Change change) {
      return change.lifeless() instanceof Change.Placed placed ? placed.log() : null;
    }
  }

  private final Context context;
  private final Tables tables;
  private volatile boolean isReported;

  private OldItemsRows(Context context, Tables tables) {
    this.context = context;
    this.tables = tables;
  }

  /** The context whose writes to this group take the step, if they need it. */
  public static Context watch(Context context, int group) {
    Tables tables = Tables.of(context.configuration());
    return tables != null && (tables.owner() == group || tables.others().contains(group))
        ? new OldItemsRows(context, tables).before(context)
        : context;
  }

  /**
   * Replies name the source before a doubtful row can show. One that follows the delete is refused
   * until then. One that precedes it shows only with the next item, which waits for this call. A
   * crash before the report stages the changes again, and so finds the same doubt.
   */
  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    if (!isReported && replacesAnItem(changes)) {
      report("a snapshot, a sweep or a lone tombstone has brought, changed or ended an item");
    }
    if (isReported) {
      return Task.await(WriteStep.send(context, origin, changes));
    }
    List<Change> guarded = changes.stream().map(tables::needingOrder).toList();
    List<WriteResult> results =
        new ArrayList<>(Task.await(WriteStep.send(context, origin, guarded)));
    List<Integer> refused =
        IntStream.range(0, results.size())
            .filter(i -> EarlyRows.UNORDERED.equals(results.get(i).reason()))
            .boxed()
            .toList();
    if (!refused.isEmpty() || deleteLeftUnorderedRow(changes)) {
      report(EarlyRows.UNORDERED);
      Iterator<WriteResult> answers =
          write(origin, refused.stream().map(changes::get).toList()).iterator();
      refused.forEach(i -> results.set(i, answers.next()));
    }
    return results;
  }

  private boolean replacesAnItem(List<? extends Change> changes) throws InterruptedException {
    List<Target> targets = changes.stream().filter(tables::isBesideLog).map(Target::of).toList();
    if (targets.isEmpty()) {
      return false;
    }
    Map<Target, Row> rows = Target.read(context, targets, cell -> cell);
    Map<ItemId, Change> latest = new HashMap<>();
    for (Change change : changes) {
      Change earlier = latest.put(change.id(), change.stated());
      if (tables.isBesideLog(change)
          && (earlier == null
              ? tables.replacesItem(change, requireNonNull(rows.get(Target.of(change))))
              : differ(earlier, change.stated()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean differ(Change earlier, Change later) {
    return !(earlier instanceof Change.Valued one
        && later instanceof Change.Valued other
        && one.fields().equals(other.fields()));
  }

  private boolean deleteLeftUnorderedRow(List<? extends Change> changes)
      throws InterruptedException {
    List<Target> deleted =
        changes.stream().filter(change -> change.stated().deletes()).map(Target::of).toList();
    return Target.read(context, deleted).values().stream().anyMatch(tables::hasUnorderedRow);
  }

  private void report(String doubt) throws InterruptedException {
    ReuseOfIds.report(context, tables.ownersSource(), doubt);
    isReported = true;
  }
}
