package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.rows.GroupWriters;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * If the owner's rows name no life, another writer's value stays with its id until a delete is
 * read. This step opens the {@linkplain ReuseOfIds gap} that asks for a life once an item with such
 * a value may have ended without one. See journal/bugs/lost-delete-keeps-other-writers-value.md.
 */
public final class OtherWritersValues implements WriteStep {
  private final Context context;
  private final OldItemsRows.Tables groups;
  private volatile boolean isReported;

  private OtherWritersValues(Context context, OldItemsRows.Tables groups) {
    this.context = context;
    this.groups = groups;
  }

  /** The context whose writes take the step, if the source needs it. */
  public static Context watch(Context context, KafkaSettings source) {
    List<Integer> exposed = groupsExposedBy(source, context.configuration());
    OldItemsRows.Tables groups = new OldItemsRows.Tables(source.name, source.group.id(), exposed);
    return exposed.isEmpty() ? context : new OtherWritersValues(context, groups).before(context);
  }

  /** Those whose values a delete that this source has lost would leave to the id's next item. */
  static List<Integer> groupsExposedBy(KafkaSettings source, Configuration configuration) {
    return GroupWriters.exposedBy(configuration, source.name).stream().map(GroupSpec::id).toList();
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    if (!isReported && leavesAValueInDoubt(changes)) {
      ReuseOfIds.report(
          context,
          groups.ownersSource(),
          "a snapshot or a sweep has changed or ended an item that has values in other groups");
      isReported = true;
    }
    return Task.await(WriteStep.send(context, origin, changes));
  }

  private boolean leavesAValueInDoubt(List<? extends Change> changes) throws InterruptedException {
    List<Target> targets = changes.stream().filter(groups::isBesideLog).map(Target::of).toList();
    if (targets.isEmpty()) {
      return false;
    }
    Map<Target, Row> rows = Target.read(context, targets, cell -> cell);
    Set<ItemId> inserted = new HashSet<>();
    for (Change change : changes) {
      if (change.stated() instanceof Change.Create) {
        inserted.add(change.id());
      }
      if (groups.isBesideLog(change) && !change.stated().deletes()) {
        Row row = requireNonNull(rows.get(Target.of(change)));
        // An insert that finds an item shows that a delete is missing.
        boolean followsAnInsert =
            inserted.contains(change.id()) || hasInsertOverAnItem(row.cell(groups.owner()));
        if (hasOtherValues(row) && (followsAnInsert || groups.replacesItem(change, row))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasInsertOverAnItem(Cell owner) {
    return owner.marks().lastCreation() != null && !owner.marks().inherited().isEmpty();
  }

  /** Before an id's first item, a value is for that item. */
  private boolean hasOtherValues(Row row) {
    return row.cell(groups.owner()).latest() != null
        && groups.others().stream().map(row::cell).anyMatch(Cell::hasRow);
  }
}
