package io.freshet.sources.stream;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Something that a source sent. It is described only if it becomes a dead letter. */
public interface Event {
  /** Where the source holds the event: the same each time it is read, and unique to it. */
  String position();

  /** All that {@link Source#reread} needs. */
  JsonNode content();

  /** Whether the group's debts get paid, so that announcing the event's version is enough. */
  boolean canBeReadAgain();

  /** Why losing to a higher version would not show that the event is old; null if it would. */
  default @Nullable String doubtAboutVersion() {
    return null;
  }
}
