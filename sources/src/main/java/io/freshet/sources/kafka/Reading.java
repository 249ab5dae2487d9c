package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import org.jspecify.annotations.Nullable;

/** An event with its change, or with why it has none. */
record Reading(
    Event event, @Nullable Change change, @Nullable Rejection rejection, UnsureNulls unsure) {
  static Reading of(Event event, Change change) {
    return new Reading(event, change, null, UnsureNulls.NONE);
  }

  /** Whether it deletes the item, or empties the group just above the version that it names. */
  boolean isRemoval() {
    return change instanceof Change.DeleteLatest
        || (change instanceof Change.Remove removal
            && removal.version().size() > VersionJson.MAX_SOURCE_PARTS);
  }

  static Reading refused(Event event, Rejection rejection) {
    return new Reading(event, null, rejection, UnsureNulls.NONE);
  }
}
