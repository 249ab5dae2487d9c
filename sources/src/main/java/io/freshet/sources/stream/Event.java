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

  /** Whether the source states that the event starts an item of the owner group. */
  default boolean isCreation() {
    return false;
  }

  /** Whether the event may be of a new item even if its version is below the id's tombstone. */
  default boolean mayBeOfANewItem() {
    return false;
  }

  /** Whether the source never sends an event after a newer one, except to replay all since. */
  default boolean comesInOrder() {
    return false;
  }

  /** Why losing to a higher version would not show that the event is old; null if it would. */
  default @Nullable String doubtAboutVersion() {
    return null;
  }
}
