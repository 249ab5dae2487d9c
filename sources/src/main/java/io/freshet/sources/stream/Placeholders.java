package io.freshet.sources.stream;

import io.freshet.model.Cell;
import io.freshet.model.Version;
import io.freshet.model.json.VersionJson;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Versions that withhold a value for an event that names an item but no version. Such an event may
 * have been newer than the stored value, so the group is made to owe a version just above that one,
 * and below any that the source can send next.
 *
 * <p>A placeholder is a source's version followed by its letter's stamp. So a cell shows which
 * letter came last, and the stamp can be carried above the value of an earlier letter that is
 * replayed. One more part marks it as lifted: its letter is gone, but the version below it is still
 * owed.
 */
final class Placeholders {
  static final int STAMP = VersionJson.MAX_SOURCE_PARTS;
  private static final int LIFTED = STAMP + 1;

  private long lastStamp;

  /** The clock only keeps a stamp apart from those of earlier readers; it orders nothing. */
  Version above(Cell cell) {
    Version base = Objects.requireNonNullElse(cell.latest(), Version.of(0));
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    lastStamp = Math.max(now, Math.max(lastStamp, base.part(STAMP)) + 1);
    return stamped(base, lastStamp);
  }

  static boolean isHeld(Version owed) {
    return owed.size() == STAMP + 1;
  }

  static boolean isLifted(Version owed) {
    return owed.size() == LIFTED + 1;
  }

  static Version lift(Version placeholder) {
    return placeholder.withPart(LIFTED, 1);
  }

  static Version carry(Version placeholder, Version above) {
    return stamped(above, placeholder.part(STAMP));
  }

  /** Whether no version of the source's lies between the two. */
  static boolean isJustAbove(Version placeholder, @Nullable Version stored) {
    return stamped(placeholder, 0)
        .equals(stamped(Objects.requireNonNullElse(stored, Version.of(0)), 0));
  }

  private static Version stamped(Version base, long stamp) {
    return Version.of(
        IntStream.rangeClosed(0, STAMP)
            .mapToLong(part -> part == STAMP ? stamp : base.part(part))
            .toArray());
  }
}
