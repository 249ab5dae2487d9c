package io.freshet.staging.rules;

import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writes that build on a group's stored value. */
public final class FieldEdits {
  private FieldEdits() {}

  /** The stored value with the patch's fields set, and its {@code CLEAR} fields removed. */
  public static Fields patch(Fields stored, Fields patch) {
    return combine(stored, patch, (_, given) -> given == Fields.Marker.CLEAR ? null : given);
  }

  /** The amendment with its {@code KEEP} fields filled from the stored value. */
  public static Fields amend(Fields stored, Fields amendment) {
    @Nullable Object[] values = amendment.toArray(0);
    @Nullable Object[] held = stored.toArray(values.length);
    for (int field = 0; field < values.length; field++) {
      if (values[field] == Fields.Marker.KEEP) {
        values[field] = held[field];
      }
    }
    return Fields.of(values);
  }

  /**
   * @throws InvalidInputException if a sum is out of range
   */
  static Fields add(Fields stored, Fields amounts) {
    return combine(stored, amounts, FieldEdits::sum);
  }

  public static Fields only(Fields stored, Set<Integer> kept) {
    @Nullable Object[] values = stored.toArray(0);
    Arrays.setAll(values, field -> kept.contains(field) ? values[field] : null);
    return Fields.of(values);
  }

  static Fields without(Fields stored, IntPredicate isDropped) {
    @Nullable Object[] values = stored.toArray(0);
    Arrays.setAll(values, field -> isDropped.test(field) ? null : values[field]);
    return Fields.of(values);
  }

  private interface Edit {
    @Nullable Object apply(@Nullable Object held, Object given);
  }

  private static Fields combine(Fields stored, Fields change, Edit edit) {
    @Nullable Object[] given = change.toArray(0);
    @Nullable Object[] values = stored.toArray(given.length);
    for (int field = 0; field < given.length; field++) {
      Object value = given[field];
      if (value != null) {
        values[field] = edit.apply(values[field], value);
      }
    }
    return Fields.of(values);
  }

  private static Object sum(@Nullable Object held, Object amount) {
    if (held instanceof Long base && amount instanceof Long more) {
      try {
        return Math.addExact(base, more);
      } catch (ArithmeticException e) {
        throw new InvalidInputException("adding " + more + " to " + base + " overflows a long");
      }
    }
    if (held instanceof Double base
        && amount instanceof Double more
        && Double.isFinite(base + more)) {
      return base + more;
    }
    if (held == null && amount instanceof Number) {
      return amount;
    }
    throw new InvalidInputException("cannot add " + amount + " to " + held);
  }

  /** Whether one value is the other with more fields, all of which are open. */
  static boolean onlyAdds(Fields lesser, Fields greater, IntPredicate isOpen) {
    @Nullable Object[] more = greater.toArray(lesser.width());
    @Nullable Object[] fewer = lesser.toArray(more.length);
    return IntStream.range(0, more.length)
        .allMatch(id ->
            Objects.deepEquals(fewer[id], more[id]) || (fewer[id] == null && isOpen.test(id)));
  }
}
