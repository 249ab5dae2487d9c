package io.freshet.model.config;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp fields between which an item is served. An item without a value has no such bound.
 *
 * @param from the first moment at which it is served
 * @param until the first moment at which it no longer is
 */
public record Schedule(@Nullable FieldRef from, @Nullable FieldRef until) {
  public static final Schedule ALWAYS = new Schedule(null, null);

  public boolean isSet() {
    return from != null || until != null;
  }

  public List<FieldRef> bounds() {
    return Stream.concat(Stream.ofNullable(from), Stream.ofNullable(until)).toList();
  }

  public boolean reads(int group) {
    return (from != null && from.group() == group) || (until != null && until.group() == group);
  }

  /** Whether this one has all the bounds of another. */
  public boolean keeps(Schedule other) {
    return (other.from == null || other.from.equals(from))
        && (other.until == null || other.until.equals(until));
  }
}
