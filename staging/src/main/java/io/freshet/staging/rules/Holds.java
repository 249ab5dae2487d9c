package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.json.VersionJson;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a group is withheld for an event that could not be used. A hold is a debt: a source's version
 * followed by a dead letter's stamp. So it is above that version, and below any that comes next.
 */
public final class Holds {
  private static final int STAMP = VersionJson.MAX_SOURCE_PARTS;

  private final Step step;
  private final Cell cell;
  private final SourceRules source;

  Holds(Step step, Cell cell) {
    this.step = step;
    this.cell = cell;
    this.source = new SourceRules(step, cell);
  }

  /** The stamp of the letter that withholds a cell of a group numbered by its source; 0 if none. */
  public static long stampOf(Cell cell) {
    return cell.owed() == null ? 0 : cell.owed().part(STAMP);
  }

  /** Whether the cell's row went before an announced version of it was read. */
  public static boolean owesLastValue(Cell cell) {
    return stampOf(cell) == 1;
  }

  /** The source's version that the cell owes, apart from any hold. */
  public static @Nullable Version announcedIn(Cell cell) {
    return cell.owed() == null ? null : unstamped(cell.owed());
  }

  /** Whether the cell {@linkplain Cell#isInDoubt is in doubt}, and has its source's last value. */
  public static boolean owesOnlyADoubt(Cell cell) {
    Version announced = announcedIn(cell);
    return (cell.isInDoubt() || cell.mayBeTruncated())
        && (announced == null || !announced.isAfter(cell.sourceVersion()));
  }

  /**
   * Whether all that the cell owes is a hold of Freshet's own, which stands for no unread event.
   */
  static boolean holdsOnlyWhatWasRead(Cell cell) {
    Version announced = announcedIn(cell);
    boolean isOwn = cell.isInDoubt() || cell.mayBeTruncated() || cell.waitsForNextLife();
    return isOwn && (announced == null || !announced.isAfter(cell.sourceVersion()));
  }

  Decision withhold(Change.Withhold withhold) {
    if (withhold.stamp() <= 0) {
      return Decision.invalid("a hold needs a positive stamp");
    }
    Version bar = source.bar();
    // A replayed value is older than this event, whatever its version.
    Version base =
        cell.marks().replayed() ? Version.max(withhold.version(), bar) : withhold.version();
    Version hold = stamped(requireNonNull(base), withhold.stamp());
    Version known = Version.max(bar, cell.owed());
    return hold.isAfter(known)
        ? step.owe(source.touched().withOwed(hold))
        : Decision.unchanged(hold.equals(known) ? Outcome.DUPLICATE : Outcome.SUPERSEDED, known);
  }

  Decision release(long stamp) {
    if (stamp == 0 || stampOf(cell) != stamp) {
      return Decision.unchanged(Outcome.SUPERSEDED, cell.latest());
    }
    Cell lifted = lifted();
    return step.set(Outcome.APPLIED, requireNonNull(lifted.highestShown()), lifted);
  }

  Decision replay(Change.Replay replay) {
    long stamp = stampOf(cell);
    Step lifted = stamp == 0 ? step : step.on(step.row().with(lifted()));
    Decision decision =
        stamp != 0 && ties(replay.change())
            ? winningTie(lifted, (Change.Valued) replay.change())
            : new OneLife(lifted).decide(replay.change());
    boolean othersHold = stamp != 0 && stamp != replay.stamp();
    if (decision.outcome().isFailure() || (decision.row() == null && (stamp == 0 || othersHold))) {
      return decision;
    }
    Row row = decision.row() != null ? decision.row() : lifted.row();
    Cell after = row.cell(cell.group());
    if (replay.change() instanceof Change.Valued value
        && value.version().equals(after.sourceVersion())) {
      after = after.withMarks(after.marks().withReplayed(true));
    }
    if (othersHold && after.latest() != null) {
      after = after.withOwed(stamped(after.latest(), stamp));
    } else if (othersHold && !row.isDeleted()) {
      after = after.withOwed(cell.owed());
    }
    return step.changed(decision.outcome(), requireNonNull(decision.version()), row.with(after));
  }

  private boolean ties(Change.Versioned change) {
    return !cell.isWithdrawn()
        && change instanceof Change.Valued
        && !(change instanceof Change.Amend)
        && change.version().equals(cell.sourceVersion());
  }

  /** A value that conflicted with the stored one is, by the operator's word, its correction. */
  private static Decision winningTie(Step lifted, Change.Valued value) {
    Version version = value.version();
    return value instanceof Change.Remove remove
        ? new Absences(lifted, lifted.row().cell(value.group())).remove(remove, true)
        : new OneLife(lifted)
            .decide(
                new Change.Correct(
                    value.id(),
                    value.group(),
                    version,
                    value.fields(),
                    lifted.sequence() - 1,
                    version));
  }

  /** The cell without its hold. It still owes a version that was announced before that. */
  private Cell lifted() {
    Version announced = announcedIn(cell);
    Version owed = announced != null && announced.isAfter(source.bar()) ? announced : null;
    Version stored = cell.sourceVersion();
    Marks marks = cell.marks();
    Cell touched = source.touched();
    return owed == null && stored != null
        ? source.valued(stored, cell.fields(), null, cell.bulk(), touched.precedence(), marks)
        : touched.withOwed(owed).withMarks(marks.withVersions(marks.given(), cell.highestShown()));
  }

  public static Version stamped(Version base, long stamp) {
    return Version.of(
        IntStream.rangeClosed(0, STAMP)
            .mapToLong(part -> part == STAMP ? stamp : base.part(part))
            .toArray());
  }

  /** Null for the hold of a group that had no version. */
  private static @Nullable Version unstamped(Version hold) {
    int parts = STAMP;
    while (parts > 0 && hold.part(parts - 1) == 0) {
      parts--;
    }
    return parts == 0
        ? null
        : Version.of(IntStream.range(0, parts).mapToLong(hold::part).toArray());
  }
}
