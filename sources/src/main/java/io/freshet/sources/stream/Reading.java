package io.freshet.sources.stream;

import io.freshet.model.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event with its change, or with why it has none. With neither, there is nothing to do.
 *
 * @param first what the same event says of another item, which comes before
 */
public record Reading(
    Event event, @Nullable Change change, @Nullable Rejection rejection, @Nullable Reading first) {
  public Reading after(Reading other) {
    return new Reading(event, change, rejection, other);
  }

  /** One reading for each item, in their order. */
  public List<Reading> parts() {
    return first == null
        ? List.of(this)
        : List.of(first, new Reading(event, change, rejection, null));
  }

  public static Reading of(Event event, Change change) {
    return new Reading(event, change, null, null);
  }

  public static Reading refused(Event event, Rejection rejection) {
    return new Reading(event, null, rejection, null);
  }

  public static Reading skipped(Event event) {
    return new Reading(event, null, null, null);
  }

  /** Null if it names no item. */
  public @Nullable Target target() {
    if (change != null) {
      return Target.of(change);
    }
    return rejection == null ? null : rejection.target();
  }
}
