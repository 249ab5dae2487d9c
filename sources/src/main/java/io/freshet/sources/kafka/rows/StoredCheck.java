package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges the events that do not say enough, by what staging holds for their items. Staging must
 * have every earlier event by now.
 *
 * @param sweep called for a delete whose order is not known
 * @param bases null in a replay, whose letters say what was found
 * @param topics null in a replay too
 */
public record StoredCheck(
    Context context,
    GroupSpec group,
    Runnable sweep,
    @Nullable Bases bases,
    @Nullable Topics topics) {
  public static boolean isNeeded(Reading reading) {
    return needsCell(reading) || NullCheck.isNeeded(reading);
  }

  private static boolean needsCell(Reading reading) {
    return isVersionless(reading)
        || endsAnItemUndated(reading)
        || isOfAGoneRow(reading)
        || (reading.event() instanceof ReadEvent read
            && read.leavesOutValues()
            && (read.event().followsAHole()
                || read.event().past().mayOvertake()
                || read.event().past().doubtsMarkers())
            && reading.target() != null);
  }

  private static boolean isOfAGoneRow(Reading reading) {
    return reading.event() instanceof ReadEvent read && read.is(Trait.ROW_IS_GONE);
  }

  private static boolean endsAnItemUndated(Reading reading) {
    return reading.event() instanceof ReadEvent read
        && read.is(Trait.LONE_TOMBSTONE)
        && reading.change() instanceof Change.DeleteLatest;
  }

  private static boolean isVersionless(Reading reading) {
    return reading.event() instanceof ReadEvent read
        && read.is(Trait.VERSIONLESS)
        && reading.change() != null;
  }

  /** How many of the readings can be judged at once: the next needs one of them to be staged. */
  public static int together(List<Reading> readings) {
    if (readings.stream().noneMatch(StoredCheck::needsCell)) {
      return readings.size();
    }
    Map<Target, Long> streams = new HashMap<>();
    for (int i = 0; i < readings.size(); i++) {
      Reading reading = readings.get(i);
      long stream = requireNonNull(reading.event().inStream()).stream();
      Long before = streams.put(reading.target(), stream);
      if (before != null && needsCell(reading) && (isVersionless(reading) || before != stream)) {
        return i;
      }
    }
    return readings.size();
  }

  public List<Reading> passed(List<Reading> readings) throws InterruptedException {
    if (readings.stream().noneMatch(StoredCheck::isNeeded)) {
      return readings;
    }
    Map<Target, Row> rows =
        Target.read(
            context,
            readings.stream()
                .filter(StoredCheck::needsCell)
                .map(reading -> requireNonNull(reading.target()))
                .toList());
    Set<Target> seen = new HashSet<>();
    Set<Long> uncompacted = new HashSet<>();
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      Target target = reading.target();
      // A later event of the item builds on the first, and is withheld if that is.
      passed.add(
          target != null && seen.add(target) && needsCell(reading)
              ? judge(reading, requireNonNull(rows.get(target)), uncompacted)
              : reading);
    }
    return NullCheck.passed(context, group, passed);
  }

  private Reading judge(Reading reading, Row row, Set<Long> uncompacted) {
    ReadEvent event = (ReadEvent) reading.event();
    Cell cell = row.cell(group.id());
    if (isOfAGoneRow(reading)) {
      return OutdatedLetters.completed(reading, cell, Sweep.mayHide(context, group));
    }
    if (endsAnItemUndated(reading)) {
      return wasSentBefore(event, cell.marks().valueAt()) ? Reading.skipped(event) : reading;
    }
    if (!isVersionless(reading)) {
      return row.isDeleted() ? reading : withBase(reading, event, cell, uncompacted);
    }
    Set<Long> ofTopic =
        topics == null ? Set.of() : topics.streams(event.event().topic()::equals).keySet();
    // Its row may be unread in the partition that its key had before.
    if (cell.latest() == null
        && ofTopic.size() > 1
        && requireNonNull(topics).keepEveryKey()
        && context.configuration().sourcesOf(group).size() == 1) {
      sweep.run();
    }
    return removal(reading, cell, ofTopic::contains, sweep);
  }

  /**
   * Whether the value is a later one of another partition, which a key gets when its topic grows.
   */
  private static boolean wasSentBefore(ReadEvent tombstone, Change.@Nullable Place value) {
    long sentAt = tombstone.event().sentAt();
    return value != null
        && value.stream() != tombstone.inStream().stream()
        && sentAt != 0
        && sentAt < value.sourceMillis();
  }

  /**
   * A lone tombstone ends the value before it in its topic.
   *
   * @param ofTopic whether a stream is a partition of that topic
   */
  public static Reading removal(Reading reading, Cell cell, LongPredicate ofTopic, Runnable sweep) {
    ReadEvent event = (ReadEvent) reading.event();
    Change.Place valueAt = cell.marks().valueAt();
    if (event.inStream().liesBefore(valueAt) || wasSentBefore(event, valueAt)) {
      return Reading.skipped(event);
    }
    Change.Valued change = (Change.Valued) requireNonNull(reading.change());

    Version latest = cell.latest();
    if (latest == null || cell.marks().gone() || cell.isWithdrawn()) {
      return Reading.skipped(event);
    }
    if (valueAt == null
        || (valueAt.stream() != event.inStream().stream()
            && (valueAt.sourceMillis() == 0 || !ofTopic.test(valueAt.stream())))) {
      if (!cell.bulk()) {
        sweep.run();
      }
      return Reading.skipped(event);
    }
    int further = VersionJson.MAX_SOURCE_PARTS;
    Version above = latest.withPart(further, latest.part(further) + 1);
    return Reading.of(event, change.at(above));
  }

  /** The stored value is the base only if no event can be missing between the two. */
  private Reading withBase(Reading reading, ReadEvent event, Cell cell, Set<Long> uncompacted) {
    Target target = requireNonNull(reading.target());
    Version named =
        reading.change() instanceof Change.Amend amend
            ? amend.version()
            : reading.rejection() == null ? null : reading.rejection().version();
    Version version = named == null ? null : event.versionIn(cell, named);
    // A letter that is replayed finds its own version owed, and its own place.
    boolean isOwed = version != null && cell.owed() != null && !version.isAfter(cell.owed());
    Version latest = isOwed ? cell.sourceVersion() : cell.latest();
    if (version == null
        || latest == null
        || !version.isAfter(latest)
        || version.isNextAfter(latest)) {
      return reading;
    }
    Change.Place base = cell.marks().valueAt();
    Change.Place hole = new Change.Place(event.inStream().stream(), event.event().past().holeAt());
    boolean mayBeCompacted = event.event().followsAHole() && (isOwed || !hole.liesBefore(base));
    if (!mayBeCompacted && base != null && isCompacted(base, event, uncompacted)) {
      ReadEvent afterAHole = event.afterHoleAt(base.offset() + 1);
      Reading again =
          new Reading(afterAHole, reading.change(), reading.rejection(), reading.first());
      return withBase(again, afterAHole, cell, uncompacted);
    }
    boolean mayBeUnread =
        event.event().past().mayOvertake() && base != null && base.stream() != hole.stream();
    if (!mayBeCompacted && (!mayBeUnread || reading.change() == null)) {
      return reading;
    }
    if (event.canBeReadAgain() && reading.change() != null) {
      return Reading.of(event, new Change.Announce(target.id(), group.id(), version));
    }
    String reason =
        mayBeCompacted
            ? "compaction may have taken the event that had them; give the table REPLICA IDENTITY"
                + " FULL, and update the row again"
            : "the event that has them may be unread in another partition; replay it once the source"
                + " is running";
    return Reading.refused(
        mayBeCompacted ? event.with(Trait.LACKS_ITS_BASE) : event,
        new Rejection(
            target.id(), group.id(), version, "it leaves out unchanged values, and " + reason));
  }

  /**
   * @param uncompacted the streams in which compaction is known not to have reached these events
   */
  private boolean isCompacted(Change.Place base, ReadEvent event, Set<Long> uncompacted) {
    if (bases == null
        || !event.event().past().doubtsMarkers()
        || !base.liesBefore(event.inStream().previous())
        || uncompacted.contains(base.stream())) {
      return false;
    }
    Bases.Fate fate = bases.fateOf(base.offset(), event.event());
    if (fate == Bases.Fate.PRESENT) {
      uncompacted.add(base.stream());
    }
    return fate == Bases.Fate.COMPACTED;
  }
}
