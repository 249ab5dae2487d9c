package io.freshet.sources.stream;

import io.freshet.model.Change;
import org.jspecify.annotations.Nullable;

/** An event with its change, or with why it has none. With neither, there is nothing to do. */
public record Reading(Event event, @Nullable Change change, @Nullable Rejection rejection) {
  public static Reading of(Event event, Change change) {
    return new Reading(event, change, null);
  }

  public static Reading refused(Event event, Rejection rejection) {
    return new Reading(event, null, rejection);
  }

  public static Reading skipped(Event event) {
    return new Reading(event, null, null);
  }

  /** Null if it names no item. */
  public @Nullable Target target() {
    if (change != null) {
      return Target.of(change);
    }
    return rejection == null ? null : rejection.target();
  }
}
