package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.EarlierWrites;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.testbed.simulate.ItemHistory.Answer;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * What a deleted item may leave to the id's next one, and what it must: the expiry and the link of
 * its last value of {@link Schema#QUALITY}. Staging keeps them beside that group's floor. A record
 * shows the expiry as a withdrawn value, and neither the link nor its parent.
 */
final class Inheritance {
  private Inheritance() {}

  /** No client withdraws this group, so in a record only an inherited value looks withdrawn. */
  static boolean isIn(Row row) {
    Cell quality = row.cell(Schema.QUALITY);
    return quality.isWithdrawn() || !bindingOf(quality).equals(Fields.EMPTY);
  }

  /** Whether the cell is one of the two that show it. */
  static boolean isIn(Row row, Cell cell) {
    return isIn(row) && (cell.group() == Schema.QUALITY || cell.group() == Schema.CHANNEL);
  }

  /** Whether a row holds only what a delete can have left of values that were really sent. */
  static boolean isTrue(ItemHistory item, Row row, boolean served) {
    Cell quality = row.cell(Schema.QUALITY);
    EarlierWrites earlier = quality.marks().earlier();
    if (!isIn(row) && earlier.isEmpty()) {
      return true;
    }
    if (!row.isDeleted()
        && !item.lives.isCreatedAfter(null, row)
        && !item.lateDeletes.mayHaveEndedAny(row)) {
      return false;
    }
    return served ? isTrulyServed(item, row) : isTrulyStaged(item, row);
  }

  private static boolean isTrulyServed(ItemHistory item, Row row) {
    Cell quality = row.cell(Schema.QUALITY);
    Cell copy = row.cell(Schema.CHANNEL);
    return quality.marks().earlier().isEmpty()
        && (copy.version() == null || Fields.EMPTY.equals(copy.fields()))
        && LongStream.rangeClosed(1, item.issued[Schema.QUALITY])
            .anyMatch(sent -> Schema.onlyTheExpiry(sent).equals(quality.fields()));
  }

  private static boolean isTrulyStaged(ItemHistory item, Row row) {
    Cell quality = row.cell(Schema.QUALITY);
    EarlierWrites earlier = quality.marks().earlier();
    Optional<Version> last =
        earlier.writes().stream()
            .filter(EarlierWrites.Write::isWholeValue)
            .map(EarlierWrites.Write::version)
            .max(Comparator.naturalOrder());
    return quality.version() == null
        && earlier.writes().stream()
            .allMatch(write -> write.version().part(0) <= item.issued[Schema.QUALITY])
        && last.map(version -> isLeftOf(item, version, earlier.binding()))
            .orElse(earlier.binding().equals(Fields.EMPTY));
  }

  /** The link goes once its parent has been found harmless. */
  private static boolean isLeftOf(ItemHistory item, Version version, Fields binding) {
    return (binding.equals(Schema.onlyTheExpiry(version.part(0)))
            && item.mayHaveHarmlessParent(version))
        || binding.equals(Schema.onlyTheExpiryAndLink(item.id, version));
  }

  /**
   * Whether a living row in which all is settled has the expiry of the highest value that staging
   * has heard of, whichever item that was for and however it was answered.
   */
  static boolean hasLastExpiry(ItemHistory item, Row row) {
    Cell quality = row.cell(Schema.QUALITY);
    long last =
        item.answers.stream()
            .filter(
                answer -> answer.result().outcome() != Outcome.INVALID || wasHeardBefore(answer))
            .map(Answer::change)
            .filter(change -> change.group() == Schema.QUALITY && change instanceof Change.Valued)
            .mapToLong(change -> ((Change.Valued) change).version().part(0))
            .max()
            .orElse(0);
    return quality.version() != null
        || Objects.equals(Schema.expiry(last), Schema.expiryIn(bindingOf(quality)));
  }

  /** Whether it refuses the resend of a line whose first answer, {@code deleted}, was lost. */
  private static boolean wasHeardBefore(Answer refusal) {
    return refusal.change() instanceof Change.Valued value
        && String.valueOf(refusal.result().reason())
            .startsWith("version " + value.version() + " was answered \"deleted\"");
  }

  /** The copy is not served, but its version ends in the parent's. */
  static boolean isBanned(Row served) {
    Version copy = served.cell(Schema.CHANNEL).version();
    return isIn(served) && copy != null && Schema.bans(copy.lastPart());
  }

  /** A staged row that owes nothing, as its record shows it. */
  static Row asServed(Row staged) {
    Cell quality = staged.cell(Schema.QUALITY);
    Marks marks = quality.marks().withEarlier(EarlierWrites.NONE);
    if (!isIn(staged)) {
      return marks.equals(quality.marks()) ? staged : staged.with(quality.withMarks(marks));
    }
    Cell copy = staged.cell(Schema.CHANNEL);
    Row row = copy.version() == null ? staged : staged.with(copy.withFields(Fields.EMPTY));
    return row.with(
        new Cell(
            Schema.QUALITY,
            quality.changedAt(),
            requireNonNull(marks.shown()),
            null,
            false,
            quality.precedence(),
            Schema.onlyTheExpiry(bindingOf(quality)),
            marks.withdrawn(quality.changedAt(), null)));
  }

  static Fields bindingOf(Cell quality) {
    return quality.marks().earlier().binding();
  }
}
