package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Which of a group's {@link Configuration#hidingFields} keep one item hidden. */
public final class Hiding {
  private Hiding() {}

  /**
   * The ids of the group's fields from which some group is linked or derived whose {@code
   * hide_when} hides the item now, or that is owed and might.
   *
   * @param values gives a cell's value
   */
  static Set<Integer> inputs(
      Configuration configuration, Row row, GroupSpec group, Function<Cell, Fields> values) {
    return leadingTo(
        configuration,
        group,
        other ->
            other.hasHideWhen()
                && (isUnsettled(configuration, row, other)
                    || other.hides(values.apply(row.cell(other.id())))));
  }

  /**
   * Whether the group's value hides the item at a time: by itself, or through a group that does or
   * that is owed and might.
   *
   * @param row with the values of its {@link Configuration#judgedFields}
   */
  public static boolean keepsHidden(
      Configuration configuration, Row row, GroupSpec group, long millis) {
    Predicate<GroupSpec> hides =
        judged -> {
          Fields value = row.cell(judged.id()).fields();
          return value != null
              && configuration.hidesAt(judged, Conversions.convert(judged, value), millis);
        };
    return hides.test(group)
        || !leadingTo(
                configuration,
                group,
                other ->
                    configuration.isJudged(other)
                        && (isUnsettled(configuration, row, other) || hides.test(other)))
            .isEmpty();
  }

  /**
   * The ids of the fields that outlast the group's row, since they may hide the item at some time:
   * bounds, links and inputs. That holds across a rollback: one that is still possible, or one
   * after which a derived group has yet to be computed again.
   */
  static Set<Integer> outlasting(Step step, GroupSpec group) {
    return outlasting(step, group, _ -> true);
  }

  private static Set<Integer> outlasting(Step step, GroupSpec group, Predicate<GroupSpec> counts) {
    Set<Integer> fields = new HashSet<>();
    step.configuration()
        .withRollback()
        .forEach(rules ->
            fields.addAll(
                leadingTo(
                    rules, group, other -> counts.test(other) && mightHide(step, rules, other))));
    if (step.edition().isSince06()) {
      fields.addAll(step.configuration().boundsAcrossRollback(group.id()));
    }
    return fields;
  }

  /** Those of {@link #outlasting} that are no inputs of a derived group. */
  public static Set<Integer> boundsAndLinks(Step step, GroupSpec group) {
    return outlasting(step, group, other -> other.link() != null);
  }

  /** The ids of the group's links to parents that give the item a bound, or are owed and might. */
  static Set<Integer> linksToBounds(Step step, GroupSpec group) {
    Configuration rules = step.configuration();
    return leadingTo(
        rules,
        group,
        other ->
            step.edition().isSince06()
                && rules.schedule().reads(other.id())
                && mightHide(step, rules, other));
  }

  private static Set<Integer> leadingTo(
      Configuration configuration, GroupSpec group, Predicate<GroupSpec> hides) {
    return configuration.dependents().stream()
        .filter(other -> configuration.follows(other, group.id()) && hides.test(other))
        .flatMap(other -> configuration.inputsOf(other).stream())
        .filter(input -> input.group() == group.id())
        .map(FieldRef::field)
        .collect(Collectors.toSet());
  }

  /** Only a cell that is still kept current, in every field of the rule, can say that it won't. */
  private static boolean mightHide(Step step, Configuration rules, GroupSpec dependent) {
    boolean isSince06 = step.edition().isSince06();
    if (isSince06 && dependent.isNextModel()) {
      return mightHide(step, rules, requireNonNull(rules.group(dependent.givenName())));
    }
    Set<Integer> judged = isSince06 ? rules.judgedFields(dependent) : dependent.hideWhen().keySet();
    if (judged.isEmpty()) {
      return false;
    }
    GroupSpec now = step.configuration().group(dependent.id());
    Cell cell = step.row().cell(dependent.id());
    if (now != null
        && Objects.equals(now.link(), dependent.link())
        && hasNoSecondParent(step, now)) {
      return false;
    }
    if (now == null
        || !Objects.equals(now.link(), dependent.link())
        || (!isSince06 && !Objects.equals(now.derive(), dependent.derive()))
        || judged.stream().anyMatch(now.knownFields()::lacks)
        || cell.version() == null
        || isUnsettled(step.configuration(), step.row(), now)) {
      return true;
    }
    Fields value = Conversions.convert(dependent, cell.valueOrEmpty(step.largeValues()));
    return isSince06 ? rules.hidesEver(dependent, value) : dependent.hides(value);
  }

  /** A second hop has no cell if its first parent has been read, and names no other. */
  private static boolean hasNoSecondParent(Step step, GroupSpec dependent) {
    GroupSpec first = step.configuration().firstHopOf(dependent);
    return step.edition().isSince07()
        && first != null
        && step.row().cell(first.id()).version() != null
        && !isUnsettled(step.configuration(), step.row(), dependent)
        && Parents.of(step.row(), dependent, step.largeValues()) == null;
  }

  private static boolean isUnsettled(Configuration configuration, Row row, GroupSpec dependent) {
    GroupSpec first = configuration.firstHopOf(dependent);
    return row.cell(dependent.id()).owed() != null
        || (first != null && row.cell(first.id()).owed() != null);
  }
}
