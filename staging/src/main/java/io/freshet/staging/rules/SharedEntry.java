package io.freshet.staging.rules;

import io.freshet.model.Change.Place;
import io.freshet.model.Lineage.Logged;
import io.freshet.model.LogEvent;
import io.freshet.model.LogEvent.Images;
import io.freshet.model.LogEvent.Kind;
import io.freshet.model.Version;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a change stands that has the position of its row's last change. One entry of MySQL's log
 * may hold several, and a compressed one holds a whole transaction. They count in their partition's
 * order, but for a change that the row has had there before, under the same number. That is a copy,
 * unless the row has come back to where the change starts: then nothing tells.
 */
enum SharedEntry {
  /** It has a position of its own. */
  NO,
  NEXT,
  /** It leaves the row as its last change did. */
  LAST,
  PASSED,
  IN_DOUBT;

  /** The parts of a {@link Logged#trail}. Its first few changes follow these two. */
  private static final int OFFSET = 0;

  private static final int IMAGE = 1;

  /** A listed change has its two images in so many bits, and its row's number above them. */
  private static final int IMAGE_BITS = 36;

  /**
   * @param held the place of what the cell holds; null if another writer made that
   */
  static SharedEntry of(LogEvent event, Place place, Logged last, @Nullable Place held) {
    Images change = event.images();
    Version trail = last.trail();
    if (change == null
        || trail == null
        || event.position() != last.position()
        || place.sourceMillis() > last.millis()) {
      return NO;
    }
    boolean isInOnePartition = held == null || held.stream() == place.stream();
    if (isInOnePartition && place.offset() <= trail.part(OFFSET)) {
      return place.offset() == trail.part(OFFSET) ? LAST : PASSED;
    }
    boolean continues = change.before() == trail.part(IMAGE);
    boolean repeats = lists(trail, change);
    if (repeats || ((!continues || change.isCopy()) && trail.size() == Logged.MAX_TRAIL)) {
      if (change.after() == trail.part(IMAGE)) {
        return LAST;
      }
      boolean mayBeNew = continues || (!repeats && change.followsAHole());
      return mayBeNew && !change.isCopy() ? IN_DOUBT : PASSED;
    }
    if (continues || isInOnePartition) {
      return NEXT;
    }
    // A row whose key changes is deleted in one partition, and inserted in another.
    return event.kind() == Kind.DELETE ? PASSED : IN_DOUBT;
  }

  /** A row that has come as far as {@code reached} with this event, with its trail there. */
  Logged noted(LogEvent event, Place place, Logged last, Logged reached) {
    Images change = event.images();
    Version trail = reached.position() == last.position() ? last.trail() : null;
    if (change == null || event.position() != reached.position()) {
      return reached.withTrail(trail);
    }
    if (this == NO || trail == null) {
      return reached.withTrail(Version.of(place.offset(), change.after(), digest(change)));
    }
    if (this == NEXT) {
      trail = trail.withPart(OFFSET, place.offset()).withPart(IMAGE, change.after());
    }
    return reached.withTrail(
        trail.size() == Logged.MAX_TRAIL || lists(trail, change)
            ? trail
            : trail.append(Version.of(digest(change))));
  }

  private static boolean lists(Version trail, Images change) {
    return IntStream.range(IMAGE + 1, trail.size()).anyMatch(i -> mayBe(trail.part(i), change));
  }

  /** Release 0.5.0 noted no row's number, so such a change may be one of any number. */
  private static boolean mayBe(long listed, Images change) {
    long row = listed >>> IMAGE_BITS;
    return (listed ^ digest(change)) % (1L << IMAGE_BITS) == 0
        && (row == 0 || change.row() == 0 || listed == digest(change));
  }

  private static long digest(Images change) {
    return (change.row() << IMAGE_BITS) ^ (change.before() << 1) ^ change.after();
  }
}
