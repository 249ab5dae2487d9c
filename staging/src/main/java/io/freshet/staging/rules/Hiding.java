package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Which of a group's fields keep an item hidden, by way of a link or a derivation. */
public final class Hiding {
  private Hiding() {}

  /**
   * The ids of the group's fields from which some group is linked or derived that hides the item
   * now, or that is owed and might.
   *
   * @param values gives a cell's value
   */
  public static Set<Integer> inputs(
      Configuration configuration, Row row, GroupSpec group, Function<Cell, Fields> values) {
    return configuration.groups().stream()
        .filter(other -> other.canHide() && other.dependsOn(group.id()))
        .filter(other -> {
          Cell cell = row.cell(other.id());
          return cell.owed() != null || other.hides(values.apply(cell));
        })
        .flatMap(other -> other.inputs().stream())
        .map(FieldRef::field)
        .collect(Collectors.toSet());
  }
}
