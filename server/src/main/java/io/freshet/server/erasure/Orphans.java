package io.freshet.server.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import io.freshet.staging.Staging.Item;
import io.freshet.staging.rules.ChildRows;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.rules.Parents;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges the rows that {@linkplain Erasures#isOrphan no delete can reach}. Such a child goes with
 * its item, and such a parent with its namesake in the group that has replaced its own.
 */
record Orphans(Staging staging, Configuration configuration) {
  /** Whether some group may have left rows or copies behind. */
  boolean mayExist() {
    return configuration.fieldIdsUsed().size() > configuration.groups().size()
        || configuration.groups().stream()
            .anyMatch(group -> Erasures.isOrphan(configuration, group.id()));
  }

  /** Whether some parent may end without a change of its own row. */
  boolean mayHaveParents() {
    return IntStream.range(0, configuration.fieldIdsUsed().size())
        .filter(group -> configuration.group(group) == null)
        .mapToObj(group -> Erasures.specOf(configuration, group))
        .anyMatch(group -> group != null && group.link() != null);
  }

  List<Item> among(List<Item> rows) {
    return rows.stream()
        .filter(row -> row.id().isApart())
        .filter(row -> Erasures.isOrphan(configuration, Parents.groupOf(row.id())))
        .filter(row -> cellOf(row.id(), row.row()).hasRow())
        .toList();
  }

  /**
   * Those orphans that stand for something deleted, or that no rollback can bring back.
   *
   * @param isNamed whether an operator has named their id as a deleted parent's
   */
  List<Item> ended(List<Item> orphans, boolean isNamed) throws InterruptedException {
    List<ItemId> ids =
        orphans.stream().flatMap(orphan -> standsFor(orphan, isNamed)).distinct().toList();
    Map<ItemId, Row> rows = ids.isEmpty() ? Map.of() : Task.await(staging.rows(ids));
    return orphans.stream()
        .filter(orphan ->
            isGoneForGood(orphan)
                || areDeleted(standsFor(orphan, /* isNamed= */ false), rows)
                || areDeleted(standsFor(orphan, isNamed), rows))
        .toList();
  }

  /** A group that has never had the id says nothing of it. */
  private boolean areDeleted(Stream<ItemId> ids, Map<ItemId, Row> rows) {
    List<ItemId> written = ids.filter(id -> requireNonNull(rows.get(id)).sequence() > 0).toList();
    return !written.isEmpty()
        && written.stream().allMatch(id -> isDeleted(id, requireNonNull(rows.get(id))));
  }

  boolean isGoneForGood(Item row) {
    return row.id().isApart() && Erasures.specOf(configuration, Parents.groupOf(row.id())) == null;
  }

  boolean isChild(Item orphan) {
    GroupSpec group = Erasures.specOf(configuration, Parents.groupOf(orphan.id()));
    return group != null && group.many();
  }

  /** Over HTTP, a parent is deleted by writing it with no fields but those that ban it. */
  boolean isDeleted(ItemId id, Row row) {
    if (!id.isApart()) {
      return row.isDeleted();
    }
    Cell parent = cellOf(id, row);
    Fields value = parent.fields();
    GroupSpec group = Erasures.specOf(configuration, parent.group());
    return value != null
        && (!parent.hasRow()
            || value.equals(Fields.EMPTY)
            || (group != null
                && group.hides(value)
                && FieldEdits.only(value, group.hideWhen().keySet()).equals(value)));
  }

  private Stream<ItemId> standsFor(Item orphan, boolean isNamed) {
    GroupSpec removed = Erasures.specOf(configuration, Parents.groupOf(orphan.id()));
    if (removed == null) {
      return Stream.of();
    }
    return removed.many()
        ? Stream.ofNullable(ChildRows.itemIn(cellOf(orphan.id(), orphan.row()).fields()))
        : configuration.groups().stream()
            .filter(group -> replaces(group, removed) || (isNamed && hasItsParents(group, removed)))
            .map(group -> Parents.id(group.id(), orphan.id().name().utf8()));
  }

  /** A shared link is not enough: a creator whose promotion has ended is not deleted. */
  private static boolean replaces(GroupSpec group, GroupSpec removed) {
    return group.id() > removed.id()
        && Objects.equals(group.link(), removed.link())
        && fieldsOf(group).containsAll(fieldsOf(removed));
  }

  private static boolean hasItsParents(GroupSpec group, GroupSpec removed) {
    return group.link() != null
        && (Objects.equals(group.link(), removed.link())
            || (group.id() > removed.id() && fieldsOf(group).equals(fieldsOf(removed))));
  }

  private static Set<String> fieldsOf(GroupSpec group) {
    return group.fields().stream().map(FieldSpec::name).collect(toSet());
  }

  private static Cell cellOf(ItemId id, Row row) {
    return row.cell(Parents.groupOf(id));
  }
}
