package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import org.jspecify.annotations.Nullable;

/** An event with its change, or with why it has none, or with neither if it is to be skipped. */
record Reading(
    Event event, @Nullable Change change, @Nullable Rejection rejection, UnsureNulls unsure) {
  static Reading of(Event event, @Nullable Change change) {
    return new Reading(event, change, null, UnsureNulls.NONE);
  }

  static Reading refused(Event event, Rejection rejection) {
    return new Reading(event, null, rejection, UnsureNulls.NONE);
  }
}
