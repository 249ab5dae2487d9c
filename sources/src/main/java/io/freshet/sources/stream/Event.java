package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.model.Version;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.LogOrder;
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

  /** What it says of its database's log; null if it is not from one. It then has a place too. */
  default @Nullable LogEvent log() {
    return null;
  }

  /** The life of its item; null if it names none. */
  default @Nullable Life life() {
    return null;
  }

  /** How staging orders it against a cell that is no deleted owner's; null if by its version. */
  default @Nullable LogOrder orderIn(Cell cell) {
    LogEvent log = log();
    return log == null
        ? null
        : new LogOrder(cell, null, requireNonNull(inStream()), log, Holds.stampOf(cell) != 0);
  }

  /** The version under which staging takes it, in place of the one that it names. */
  default Version versionIn(Cell cell, Version named) {
    LogOrder order = orderIn(cell);
    return order == null ? named : order.versionFor(named);
  }

  /** Whether it is of a newer row than the cell's, though its version is no higher. */
  default boolean startsAgain(Cell cell, Version named) {
    LogOrder order = orderIn(cell);
    return order != null && order.startsAgain(named);
  }

  /** The change as it goes to staging for this event. */
  default Change placed(Change change) {
    Change.Place place = inStream();
    return (place == null ? change : change.placedAt(place, log())).in(life());
  }

  /** Whether the source holds it after the event at this position. */
  default boolean follows(String position) {
    return position.compareTo(position()) < 0;
  }

  /** The heap that it holds beside its change, if that may be much. */
  default int bytes() {
    return 0;
  }

  /** Whether its letter is work for its connector, which looks for such letters by position. */
  default boolean isChore() {
    return false;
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
