package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        .filter(other -> other.hasHideWhen() && configuration.follows(other, group.id()))
        .filter(other -> {
          Cell cell = row.cell(other.id());
          return isUnsettled(configuration, row, other) || other.hides(values.apply(cell));
        })
        .flatMap(other -> configuration.inputsOf(other).stream())
        .filter(input -> input.group() == group.id())
        .map(FieldRef::field)
        .collect(Collectors.toSet());
  }

  /**
   * The ids of the group's fields by which the item might be hidden across a rollback: one that is
   * still possible, or one after which a derived group has yet to be computed again.
   */
  static Set<Integer> inputsAcrossRollback(Step step, GroupSpec group) {
    Configuration present = step.configuration();
    return Stream.concat(Stream.of(present), Stream.ofNullable(present.transition().previous()))
        .flatMap(configuration ->
            configuration.groups().stream()
                .filter(other ->
                    other.hasHideWhen()
                        && configuration.follows(other, group.id())
                        && mightHide(step, other))
                .flatMap(other -> configuration.inputsOf(other).stream()))
        .filter(input -> input.group() == group.id())
        .map(FieldRef::field)
        .collect(Collectors.toSet());
  }

  /** Only a cell that is still kept current, in every field of the rule, can say that it won't. */
  private static boolean mightHide(Step step, GroupSpec dependent) {
    GroupSpec now = step.configuration().group(dependent.id());
    Cell cell = step.row().cell(dependent.id());
    return now == null
        || !Objects.equals(now.link(), dependent.link())
        || !Objects.equals(now.derive(), dependent.derive())
        || dependent.hideWhen().keySet().stream().anyMatch(now.knownFields()::lacks)
        || cell.version() == null
        || isUnsettled(step.configuration(), step.row(), now)
        || dependent.hides(Conversions.convert(dependent, cell.valueOrEmpty(step.largeValues())));
  }

  private static boolean isUnsettled(Configuration configuration, Row row, GroupSpec dependent) {
    GroupSpec first = configuration.firstHopOf(dependent);
    return row.cell(dependent.id()).owed() != null
        || (first != null && row.cell(first.id()).owed() != null);
  }
}
