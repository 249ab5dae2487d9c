package io.freshet.model.config;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.InvalidInputException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a timestamp field reads a date or a time that names no zone.
 *
 * @param zone the field's {@code time_zone}; null if it has none
 * @param startsServing whether {@code serve} names the field under {@code from}
 * @param needsZone whether such a time is refused for want of a zone. Otherwise it is in UTC.
 */
public record LocalTimes(@Nullable ZoneId zone, boolean startsServing, boolean needsZone) {
  public static final LocalTimes IN_UTC = new LocalTimes(null, false, false);

  /** What a user can do about a field that {@link #needsZone}. */
  public static String remedyFor(String field) {
    return "name the zone in the configuration, as in `%s: {type: timestamp, time_zone: Europe/Paris}`, or with `time_zone: UTC`"
        .formatted(field);
  }

  /** Whether it reads some time otherwise than as UTC. */
  public boolean shiftsTimes() {
    return zone != null && !zone.normalized().equals(ZoneOffset.UTC);
  }

  /** Whether both give each time the same moment. */
  public boolean readsLike(LocalTimes other) {
    return shiftsTimes() ? Objects.equals(zone, other.zone) : !other.shiftsTimes();
  }

  /**
   * The moment at which the zone's clocks show a time. One that they skip counts from the moment of
   * the change. Of one that they show twice, the moment counts that keeps an item hidden longer.
   *
   * @throws InvalidInputException if the zone is needed
   */
  public Instant momentOf(LocalDateTime time, String field) {
    if (needsZone) {
      throw new InvalidInputException(
          "the time %s names no zone, and decides when its item is served; send it with an offset, or %s"
              .formatted(time, remedyFor(field)));
    }
    ZoneId known = requireNonNullElse(zone, ZoneOffset.UTC);
    ZoneOffsetTransition change = known.getRules().getTransition(time);
    if (change != null && change.isGap()) {
      return change.getInstant();
    }
    ZonedDateTime first = time.atZone(known);
    return (startsServing ? first.withLaterOffsetAtOverlap() : first).toInstant();
  }
}
