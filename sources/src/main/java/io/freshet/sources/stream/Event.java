package io.freshet.sources.stream;

import io.freshet.model.Change;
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

  /** Where it stands among its item's events; null if its version says all about that. */
  default Change.@Nullable Place inStream() {
    return null;
  }

  /** The change as it goes to staging for this event. */
  default Change placed(Change change) {
    Change.Place place = inStream();
    return place == null || change instanceof Change.DeleteLatest
        ? change
        : new Change.Placed(change, place);
  }

  /** Whether the source holds it after the event at this position. */
  default boolean follows(String position) {
    return position.compareTo(position()) < 0;
  }

  /** The heap that it holds beside its change, if that may be much. */
  default int bytes() {
    return 0;
  }

  /** Whether it lacks values that only the item's event just before it can supply. */
  default boolean leavesOutValues() {
    return false;
  }

  /** Whether the source states that the event makes its row. */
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
