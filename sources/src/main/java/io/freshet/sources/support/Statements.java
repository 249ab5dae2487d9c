package io.freshet.sources.support;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Unstated;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a group's events and replies must state before they can lift a takedown.
 *
 * @param hiding the ids of the fields that can hide an item
 * @param toState those of them whose absence the source has not declared to be a value
 * @param isInForce false until an upgrade is finished, since release 0.6.0 reads no {@link
 *     Unstated}
 */
public record Statements(Set<Integer> hiding, Set<Integer> toState, BooleanSupplier isInForce) {
  /**
   * The key under {@code paths} that lists the fields which a producer empties by omitting them.
   */
  public static final String ABSENT_IS_NULL = "absent_is_null";

  public static Statements read(
      Setting paths, Configuration configuration, GroupSpec group, BooleanSupplier isSince07) {
    Set<Integer> hiding = configuration.hidingFields(group);
    // Only Debezium writes a child's own row, and it sends whole rows.
    Set<Integer> toState = new HashSet<>(group.isOfChildRows() ? Set.of() : hiding);
    if (paths.get(ABSENT_IS_NULL).isGiven()) {
      List<String> names = group.fields().stream().map(FieldSpec::name).toList();
      for (Setting name : paths.get(ABSENT_IS_NULL).values()) {
        toState.remove(requireNonNull(group.field(name.oneOf("field", names))).id());
      }
    }
    return new Statements(hiding, toState, isSince07);
  }

  /** Null if the document states all that it must. */
  @Nullable Unstated unstated(Map<FieldSpec, JsonPath> places, Predicate<JsonPath> isStated) {
    if (toState.isEmpty() || !isInForce.getAsBoolean()) {
      return null;
    }
    Set<Integer> fields = new HashSet<>();
    places.forEach((field, place) -> {
      if (toState.contains(field.id()) && !isStated.test(place)) {
        fields.add(field.id());
      }
    });
    return fields.isEmpty() ? null : new Unstated(fields, System.currentTimeMillis());
  }
}
