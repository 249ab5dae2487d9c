package io.freshet.model.config;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Fields;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp fields between which an item is served. An item without a value has no such bound.
 *
 * @param from the first moment at which it is served
 * @param until the first moment at which it no longer is
 * @param zoned the fields that {@link ZonedBounds} has noted, now or earlier
 */
public record Schedule(@Nullable FieldRef from, @Nullable FieldRef until, Set<FieldRef> zoned) {
  public static final Schedule ALWAYS = new Schedule(null, null);

  public Schedule(@Nullable FieldRef from, @Nullable FieldRef until) {
    this(from, until, Set.of());
  }

  boolean hasTheBoundsOf(Schedule other) {
    return Objects.equals(from, other.from) && Objects.equals(until, other.until);
  }

  public boolean isSet() {
    return from != null || until != null;
  }

  public List<FieldRef> bounds() {
    return Stream.concat(Stream.ofNullable(from), Stream.ofNullable(until)).toList();
  }

  public boolean reads(int group) {
    return (from != null && from.group() == group) || (until != null && until.group() == group);
  }

  /** The ids of the bounds among a group's fields. */
  public Set<Integer> boundsIn(int group) {
    return reads(group)
        ? bounds().stream()
            .filter(bound -> bound.group() == group)
            .map(FieldRef::field)
            .collect(Collectors.toSet())
        : Set.of();
  }

  /** Whether a group's value states a bound, and so hides its item at some time. */
  public boolean isBoundBy(int group, Fields value) {
    return timeIn(from, group, value) != null || timeIn(until, group, value) != null;
  }

  /** Whether a group's value hides its item at this time. */
  public boolean excludes(int group, Fields value, long millis) {
    Instant first = timeIn(from, group, value);
    Instant end = timeIn(until, group, value);
    return (first != null && first.isAfter(Instant.ofEpochMilli(millis)))
        || (end != null && !end.isAfter(Instant.ofEpochMilli(millis)));
  }

  /** Whether a group's new value hides its item at some time at which the old one did not. */
  public boolean narrows(int group, Fields was, Fields is) {
    return requireNonNullElse(timeIn(from, group, is), Instant.MIN)
            .isAfter(requireNonNullElse(timeIn(from, group, was), Instant.MIN))
        || requireNonNullElse(timeIn(until, group, is), Instant.MAX)
            .isBefore(requireNonNullElse(timeIn(until, group, was), Instant.MAX));
  }

  private static @Nullable Instant timeIn(@Nullable FieldRef bound, int group, Fields value) {
    return bound != null
            && bound.group() == group
            && value.get(bound.field()) instanceof Instant time
        ? time
        : null;
  }

  /** Whether this one has all the bounds of another. */
  public boolean keeps(Schedule other) {
    return (other.from == null || other.from.equals(from))
        && (other.until == null || other.until.equals(until));
  }
}
