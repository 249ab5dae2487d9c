package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * Keeps a group that is linked from a linked group in step with that first hop. Its parent is the
 * one that the item's own copy of the first parent names, so whatever changes that copy sets the
 * second link in the same step. From there on it is a link like any other.
 */
public final class SecondHops {
  private SecondHops() {}

  /** Those of both indexes. */
  public static List<GroupSpec> in(Configuration configuration) {
    List<GroupSpec> second = new ArrayList<>(0);
    for (Configuration index : configuration.indexes()) {
      for (GroupSpec group : index.dependents()) {
        if (index.firstHopOf(group) != null && !isAmong(second, group.id())) {
          second.add(group);
        }
      }
    }
    return second;
  }

  private static boolean isAmong(List<GroupSpec> groups, int id) {
    for (GroupSpec group : groups) {
      if (group.id() == id) {
        return true;
      }
    }
    return false;
  }

  /**
   * The changed row, with what follows from the first hops that changed at its sequence.
   *
   * @param largeValues gives, by group, a value that either row left out
   */
  public static Row following(
      List<GroupSpec> secondHops,
      Row before,
      Row after,
      IntFunction<Fields> largeValues,
      boolean bulk) {
    Row row = after;
    for (GroupSpec group : secondHops) {
      int first = requireNonNull(group.link()).group();
      Cell was = before.cell(first);
      Cell is = after.cell(first);
      if (after.isDeleted() || is.changedAt() != after.sequence() || is.latest() == null) {
        continue;
      }
      Cell cell = after.cell(group.id());
      ItemId parent = Parents.of(after, group, largeValues);
      // A deleted first parent keeps its link, but only for the sake of a ban.
      boolean isNew =
          !Objects.equals(parent, Parents.of(before, group, largeValues))
              || (parent != null && (cell.latest() == null || was.hasRow() != is.hasRow()));
      boolean isEdit =
          was.owed() == null && is.owed() == null && !Objects.equals(was.version(), is.version());
      if (isNew) {
        row =
            row.with(
                new LinkRules(Edition.CURRENT)
                    .relinked(after, group, parent != null, bulk, after.sequence()));
      } else if (!isEdit && cell.version() != null) {
        // As in Dependents: how it is served may have changed.
        row = row.with(cell.at(after.sequence()));
      }
    }
    return row;
  }
}
