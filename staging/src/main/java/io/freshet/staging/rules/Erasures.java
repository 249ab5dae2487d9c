package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * What the row of a deleted item or parent loses when it is erased. It keeps its versions, and the
 * fields by which it hides an item under any configuration that is or may again be in force.
 */
public final class Erasures {
  private final Step step;
  private final boolean wholly;

  /**
   * @param wholly whether values go too that came after the delete, and may be for the next item
   */
  public Erasures(
      Configuration configuration,
      Row row,
      IntFunction<Fields> largeValues,
      long sequence,
      boolean wholly) {
    this.step = new Step(configuration, row, largeValues, false, sequence, Edition.CURRENT, null);
    this.wholly = wholly;
  }

  /** The same row if it has nothing to lose, as any has that is not deleted. */
  public Row erased(ItemId id) {
    Row row = step.row();
    boolean isParent = Parents.isParent(id);
    for (Cell cell : step.row().cells()) {
      if (cell.version() == null || (isParent ? cell.hasRow() : !row.isDeleted())) {
        continue;
      }
      Set<Integer> deciding = decidingFields(cell.group());
      Fields value = cell.valueOrEmpty(step.largeValues());
      Fields kept = isParent ? FieldEdits.only(value, deciding) : only(cell, value, deciding);
      if (kept.equals(value)
          || !(wholly || isParent || (!deciding.isEmpty() && precedesDelete(cell)))) {
        continue;
      }
      row =
          row.with(
              deciding.isEmpty() && !isParent
                  ? new Tombstones(step).floor(cell)
                  : step.carriedOver(cell).withFields(kept));
    }
    return row;
  }

  /** Children that can hide keep their keys and versions, by which they are lifted. */
  private Fields only(Cell cell, Fields value, Set<Integer> deciding) {
    GroupSpec group = step.configuration().group(cell.group());
    if (group == null || !group.many() || deciding.isEmpty()) {
      return FieldEdits.only(value, deciding);
    }
    return ChildList.edit(group, value, fields -> FieldEdits.only(fields, deciding));
  }

  private boolean precedesDelete(Cell cell) {
    return !new Lives(step).isOfNextItem(cell)
        && cell.writtenAt() <= step.row().cell(step.configuration().owner()).changedAt();
  }

  private Set<Integer> decidingFields(int group) {
    Configuration present = step.configuration();
    Set<Integer> fields = new HashSet<>();
    for (Configuration configuration :
        Stream.concat(
                present.indexes().stream(), Stream.ofNullable(present.transition().previous()))
            .toList()) {
      for (GroupSpec hiding : configuration.groups()) {
        if (hiding.id() == group) {
          fields.addAll(hiding.hideWhen().keySet());
        }
        configuration.inputsOf(hiding).stream()
            .filter(input -> hiding.hasHideWhen() && input.group() == group)
            .forEach(input -> fields.add(input.field()));
      }
    }
    return fields;
  }
}
