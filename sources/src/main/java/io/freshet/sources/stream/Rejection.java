package io.freshet.sources.stream;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.support.Target;
import org.jspecify.annotations.Nullable;

/**
 * Why an event cannot be used, and what could still be read of it.
 *
 * @param id null if the event names no item
 * @param version null if the event names no version
 */
public record Rejection(
    @Nullable ItemId id, int group, @Nullable Version version, String reason, Kind kind) {
  /** What becomes of the stored value. */
  public enum Kind {
    /** It is withheld, as the event may have been newer. */
    UNUSABLE,
    /** It is withheld at the event's version too, where that has other content or lacks some. */
    CONTESTED,
    /** It is withheld if the event may be newer, though its version is no higher. */
    NOT_HIGHER,
    /** There is none: a tombstone refused the event. */
    DELETED
  }

  public Rejection(@Nullable ItemId id, int group, @Nullable Version version, String reason) {
    this(id, group, version, reason, Kind.UNUSABLE);
  }

  /** Whether it takes a hold to withhold the value, since no higher version can be announced. */
  boolean needsHold() {
    return id != null && (version == null || kind == Kind.CONTESTED);
  }

  @Nullable Target target() {
    return id == null ? null : new Target(id, group);
  }

  Rejection as(Kind other) {
    return new Rejection(id, group, version, reason, other);
  }

  /** Makes the group owe the event's version; null if it names none. */
  @Nullable Change announcement(Event event) {
    if (id == null || version == null) {
      return null;
    }
    return event.isCreation()
        ? new Change.AnnounceCreation(id, group, version, null)
        : new Change.Announce(id, group, version);
  }
}
