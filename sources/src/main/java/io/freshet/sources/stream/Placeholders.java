package io.freshet.sources.stream;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Version;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.support.Clock;
import io.freshet.staging.rules.Holds;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of dead letters' {@linkplain Holds holds}: a source's version, followed by a stamp
 * that no other letter has.
 */
final class Placeholders {
  static final int STAMP = VersionJson.MAX_SOURCE_PARTS;

  private final Clock clock;
  private final BooleanSupplier isSince07;
  private long lastStamp;

  Placeholders(Clock clock, BooleanSupplier isSince07) {
    this.clock = clock;
    this.isSince07 = isSince07;
  }

  /**
   * The clock only keeps a stamp apart from those of earlier readers; it orders nothing.
   *
   * @param contested the version to withhold; null for whichever the cell has reached
   */
  synchronized Version above(Cell cell, @Nullable Version contested) {
    Version floor = Version.max(cell.marks().given(), cell.marks().absentAt());
    Version reached = requireNonNullElse(Version.max(cell.latest(), floor), Version.of(0));
    Version base = requireNonNullElse(contested, reached);
    long now =
        ChronoUnit.MICROS.between(Instant.EPOCH, clock.now())
            + (isSince07.getAsBoolean() ? Cell.UNREAD_EVENT : 0);
    lastStamp = Math.max(now, Math.max(lastStamp, reached.part(STAMP)) + 1);
    return Version.of(IntStream.range(0, STAMP).mapToLong(base::part).toArray())
        .withPart(STAMP, lastStamp);
  }
}
