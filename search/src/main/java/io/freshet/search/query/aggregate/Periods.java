package io.freshet.search.query.aggregate;

import io.freshet.search.query.wire.ByTime;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/**
 * The buckets of a histogram of times. A period starts at each moment at which the zone's clocks
 * show a whole unit, so an hour that they show twice is two periods. A day or a longer unit starts
 * only once. If the clocks skip its midnight, it starts when they do so.
 */
public final class Periods {

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final ByTime by;
  private final ZoneRules zone;
  private final long usualMillis;
  private final boolean isOfDays;

  public Periods(ByTime by) {
    this.by = by;
    zone = ZoneId.of(by.getZone()).getRules();
    usualMillis =
        switch (by.getUnit()) {
          case FIXED -> by.getFixedMillis();
          case SECOND -> 1000;
          case MINUTE -> 60_000;
          case HOUR -> 3_600_000;
          case DAY -> DAY_MILLIS;
          case WEEK -> 7 * DAY_MILLIS;
          case MONTH -> 30 * DAY_MILLIS;
          case QUARTER -> 90 * DAY_MILLIS;
          case YEAR -> 365 * DAY_MILLIS;
          case UNRECOGNIZED -> throw new IllegalArgumentException("a unit of a newer release");
        };
    isOfDays = by.getUnit() != ByTime.Unit.FIXED && usualMillis >= DAY_MILLIS;
  }

  /** The start of the period that has this time. Both count milliseconds. */
  public long startOf(long millis) {
    return start(millis - by.getOffsetMillis()) + by.getOffsetMillis();
  }

  /** The start of the period after the one that has this start. */
  public long next(long start) {
    long step = Math.max(1, usualMillis / 4);
    for (long time = start + step; ; time += step) {
      long found = start(time - by.getOffsetMillis()) + by.getOffsetMillis();
      if (found > start) {
        return found;
      }
    }
  }

  /** Whether all the times from one to another surely have the same start. */
  boolean isWithinOne(long first, long last) {
    return startOf(first) == startOf(last)
        && offsetAt(first - by.getOffsetMillis()) == offsetAt(last - by.getOffsetMillis());
  }

  /** About how long one lasts. */
  long usualMillis() {
    return usualMillis;
  }

  private long offsetAt(long millis) {
    return 1000L * zone.getOffset(Instant.ofEpochMilli(millis)).getTotalSeconds();
  }

  private long start(long millis) {
    return isOfDays ? startOfDays(millis) : startByTheClock(millis);
  }

  private long startOfDays(long millis) {
    LocalDate day = LocalDate.ofEpochDay(Math.floorDiv(millis + offsetAt(millis), DAY_MILLIS));
    LocalDateTime midnight =
        (switch (by.getUnit()) {
              case WEEK -> day.with(DayOfWeek.MONDAY);
              case MONTH -> day.withDayOfMonth(1);
              case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1);
              case YEAR -> day.withDayOfYear(1);
              default -> day;
            })
            .atStartOfDay();
    ZoneOffsetTransition change = zone.getTransition(midnight);
    return change != null && change.isGap()
        ? change.getInstant().toEpochMilli()
        : midnight.toInstant(zone.getOffset(midnight)).toEpochMilli();
  }

  /** The latest moment up to this one at which the clocks showed a multiple, or skipped one. */
  private long startByTheClock(long millis) {
    long local = millis + offsetAt(millis);
    long start = millis - Math.floorMod(local, usualMillis);
    ZoneOffsetTransition change = zone.previousTransition(Instant.ofEpochMilli(millis + 1));
    long changed = change == null ? Long.MIN_VALUE : change.getInstant().toEpochMilli();
    if (start >= changed) {
      return start;
    }
    boolean isSkipped = start + offsetAt(millis) >= changed + offsetAt(changed - 1);
    return isSkipped && by.getUnit() == ByTime.Unit.FIXED ? changed : startByTheClock(changed - 1);
  }
}
