package io.freshet.model;

import io.freshet.model.json.VersionJson;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a version counts if it is a time since 1970. The years 1990 to 2100 have counts of quite
 * another size in each unit. That size is grounds to refuse a write, but never to rescale one whose
 * unit nobody has stated.
 */
public enum VersionUnit {
  DAYS(TimeUnit.DAYS),
  SECONDS(TimeUnit.SECONDS),
  MILLISECONDS(TimeUnit.MILLISECONDS),
  MICROSECONDS(TimeUnit.MICROSECONDS),
  NANOSECONDS(TimeUnit.NANOSECONDS);

  /** Begins the reason for refusing a write that would mix units. */
  public static final String MIXED = "times in two units have no order: ";

  private final TimeUnit unit;
  private final long first;
  private final long last;

  VersionUnit(TimeUnit unit) {
    this.unit = unit;
    first = unit.convert(Duration.between(Instant.EPOCH, Instant.parse("1990-01-01T00:00:00Z")));
    last = unit.convert(Duration.between(Instant.EPOCH, Instant.parse("2100-01-01T00:00:00Z")));
  }

  public static VersionUnit of(ChronoUnit counted) {
    return valueOf(TimeUnit.of(counted).name());
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the version's first part has the size of a time in this unit. */
  public boolean fits(Version version) {
    return version.part(0) >= first && version.part(0) < last;
  }

  /**
   * The version with its first part, which counts this unit, in microseconds. Nanoseconds that are
   * left over come next, so that no two versions become one.
   */
  public Version toMicroseconds(Version version) {
    Version counted = version.withPart(0, unit.toMicros(version.part(0)));
    for (int i = 1; this == NANOSECONDS && i < VersionJson.MAX_SOURCE_PARTS; i++) {
      long moved = i == 1 ? version.part(0) % 1000 : version.part(i - 1);
      counted = moved == counted.part(i) ? counted : counted.withPart(i, moved);
    }
    return counted;
  }

  /** If one seems to count microseconds and the other another unit, that unit; else null. */
  public static @Nullable VersionUnit mixedIn(Version one, @Nullable Version other) {
    if (other == null || MICROSECONDS.fits(one) == MICROSECONDS.fits(other)) {
      return null;
    }
    Version micros = MICROSECONDS.fits(one) ? one : other;
    Version count = MICROSECONDS.fits(one) ? other : one;
    // Any revision may have the size of a count of days, so that takes a date on the other side.
    boolean isDate = micros.part(0) % TimeUnit.DAYS.toMicros(1) == 0;
    return Stream.of(values())
        .filter(unit -> unit.fits(count) && (unit != DAYS || isDate))
        .findAny()
        .orElse(null);
  }

  /** Why two versions of a group cannot be compared, with the remedy; null if they can. */
  public static @Nullable String whyMixed(Version sent, @Nullable Version held) {
    VersionUnit unit = mixedIn(sent, held);
    return unit == null
        ? whyMisordered(sent, held)
        : MIXED
            + ("of the versions %s and %s, one seems to count %s and one microseconds. If that is"
                    + " so, convert the group by giving it `version_unit: %3$s`")
                .formatted(sent, held, unit.label());
  }

  /** No setting converts two units, so those are refused only where their sizes would mislead. */
  private static @Nullable String whyMisordered(Version sent, @Nullable Version held) {
    if (held == null) {
      return null;
    }
    VersionUnit ours = ofSize(sent);
    VersionUnit theirs = ofSize(held);
    if (ours == null
        || theirs == null
        || ours == theirs
        || sent.isAfter(held) == ours.toMicroseconds(sent).isAfter(theirs.toMicroseconds(held))) {
      return null;
    }
    return MIXED
        + "the version %s seems to count %s, and the stored %s to count %s. Give it in that unit"
            .formatted(sent, ours.label(), held, theirs.label());
  }

  private static @Nullable VersionUnit ofSize(Version version) {
    return SECONDS.fits(version)
        ? SECONDS
        : MILLISECONDS.fits(version)
            ? MILLISECONDS
            : NANOSECONDS.fits(version) ? NANOSECONDS : null;
  }
}
