package io.freshet.sources.stream;

import io.freshet.model.Change;
import io.freshet.sources.support.Target;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An event with its change, or with why it has none. With neither, there is nothing to do.
 *
 * @param first what the same event says before this, as of another item
 */
public record Reading(
    Event event, @Nullable Change change, @Nullable Rejection rejection, @Nullable Reading first) {
  public Reading after(Reading other) {
    return new Reading(event, change, rejection, other);
  }

  public Reading with(Event other) {
    return new Reading(other, change, rejection, first);
  }

  /** One reading for each change, in their order. */
  public List<Reading> parts() {
    return first == null
        ? List.of(this)
        : Stream.concat(
                first.parts().stream(), Stream.of(new Reading(event, change, rejection, null)))
            .toList();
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
