package io.freshet.testbed.simulate;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.testbed.simulate.ItemHistory.Answer;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deletes of one id that lose to a bulk row of the owner. Such a delete acts as if it had come
 * just before that row: it ends what the other groups held then, and nothing later.
 */
final class LateDeletes {
  private static final Duration NEVER = Duration.ofSeconds(Long.MAX_VALUE);

  private static final class Sent {
    final Change.Versioned change;
    final boolean bulk;
    final Duration sentAt;
    @Nullable Answer answer;

    Sent(Change.Versioned change, boolean bulk, Duration sentAt) {
      this.change = change;
      this.bulk = bulk;
      this.sentAt = sentAt;
    }

    boolean wasAnsweredBefore(Duration time) {
      return (answer == null ? NEVER : answer.answeredAt()).compareTo(time) < 0;
    }
  }

  /** A delete, and a bulk row that may have beaten it. */
  private record Overtaking(Sent delete, Sent bulkRow) {
    boolean mayFollow(Answer answer) {
      return Schema.endsWithItsItem(answer.change().group())
          && !bulkRow.wasAnsweredBefore(answer.sentAt());
    }

    /** Whether the answer is of a row that counts as part of the same export, and so stays. */
    boolean exported(Answer answer) {
      return answer.bulk()
          && answer.result().outcome() == Outcome.APPLIED
          && answer.change() instanceof Change.Put put
          && put.version().isAfter(delete.change.version())
          && !put.version().isAfter(bulkRow.change.version());
    }
  }

  /** Only ever searched for any match, so its order does not show. */
  private final IdentityHashMap<Change, Sent> ownersChanges = new IdentityHashMap<>();

  private final IdentityHashMap<Change, Sent> deletes = new IdentityHashMap<>();

  private final IdentityHashMap<Change, Sent> othersPuts = new IdentityHashMap<>();

  void sent(Change change, boolean bulk, Duration now) {
    if (change instanceof Change.Put put && Schema.endsWithItsItem(put.group())) {
      othersPuts.putIfAbsent(change, new Sent(put, bulk, now));
    }
    if (change.group() == Schema.CATALOG && change instanceof Change.Versioned versioned) {
      (change instanceof Change.Delete ? deletes : ownersChanges)
          .putIfAbsent(change, new Sent(versioned, bulk, now));
    }
  }

  void answered(Answer answer) {
    Change change = answer.change();
    Sent sent =
        ownersChanges.getOrDefault(change, deletes.getOrDefault(change, othersPuts.get(change)));
    if (sent != null && sent.answer == null) {
      sent.answer = answer;
    }
  }

  /**
   * A late delete is answered {@code applied}, with the owner's version, if a read of the source
   * has replaced the bulk row since. It has lost all the same.
   */
  Answer understood(Answer answer) {
    WriteResult result = answer.result();
    boolean lost =
        answer.change() instanceof Change.Delete delete
            && result.outcome() == Outcome.APPLIED
            && overtakings().anyMatch(overtaking -> overtaking.delete.change.equals(delete))
            && ownersChanges.keySet().stream()
                .anyMatch(other ->
                    other instanceof Change.Found found
                        && found.version().isAfter(delete.version())
                        && found.version().equals(result.version()));
    return lost
        ? new Answer(
            answer.change(),
            answer.bulk(),
            answer.sentAt(),
            answer.answeredAt(),
            new WriteResult(
                Outcome.SUPERSEDED,
                result.version(),
                result.shard(),
                result.sequence(),
                null,
                null))
        : answer;
  }

  /** Whether the row's other groups may have started again, with no creation. */
  boolean mayHaveEndedAny(Row row) {
    return overtakings(row).findAny().isPresent();
  }

  /** Whether a cell that was read earlier may have been ended since. */
  boolean mayHaveEnded(Cell was, Row row) {
    return Schema.endsWithItsItem(was.group())
        && overtakings(row)
            .map(overtaking -> overtaking.delete.answer)
            .anyMatch(answer -> answer == null || answer.result().sequence() >= was.changedAt());
  }

  /** Whether the change may have come before a bulk row that overtook a delete. */
  boolean mayHaveEnded(Answer answer, Row row) {
    boolean wasLast =
        Objects.equals(answer.result().version(), row.cell(answer.change().group()).highestShown());
    return overtakings(row)
        .anyMatch(overtaking ->
            (overtaking.mayFollow(answer) && !(wasLast && overtaking.exported(answer)))
                || mayRepeatAnEndedValue(answer, overtaking));
  }

  /**
   * A duplicate writes nothing, so its value is as old as the copy that wrote it. That copy must
   * have been stored before the bulk row, and the duplicate must have found it before the delete.
   */
  private boolean mayRepeatAnEndedValue(Answer answer, Overtaking overtaking) {
    return answer.result().outcome() == Outcome.DUPLICATE
        && !overtaking.delete.wasAnsweredBefore(answer.sentAt())
        && othersPuts.values().stream()
            .filter(copy -> copy.bulk == answer.bulk() && copy.change.equals(answer.change()))
            .filter(copy -> copy.answer == null || copy.answer.took())
            .anyMatch(copy -> !overtaking.bulkRow.wasAnsweredBefore(copy.sentAt));
  }

  /** Whether a resend may lack a version because its first copy's value has been ended. */
  boolean mayExplain(Answer resend) {
    return resend.result().outcome() == Outcome.DUPLICATE
        && resend.result().version() == null
        && overtakings()
            .filter(overtaking -> overtaking.bulkRow.sentAt.compareTo(resend.answeredAt()) <= 0)
            .anyMatch(overtaking -> overtaking.mayFollow(resend));
  }

  /**
   * Whether the cell holds a value that this answer has ended: it is of a delete that lost to a
   * higher version, which only a bulk row can have brought, and the value and its item were there
   * before it was sent.
   */
  boolean outlives(Answer delete, Row row, List<Answer> answers) {
    if (!(delete.change() instanceof Change.Delete lost)
        || delete.result().outcome() != Outcome.SUPERSEDED
        || lost.version().equals(delete.result().version())
        || Stream.concat(ownersChanges.values().stream(), deletes.values().stream())
            .filter(other -> !other.change.equals(lost) && !other.bulk)
            .filter(other -> !(other.change instanceof Change.Found))
            .filter(other -> !lost.version().isAfter(other.change.version()))
            .anyMatch(other -> other.sentAt.compareTo(delete.answeredAt()) <= 0)) {
      return false;
    }
    List<Answer> before =
        answers.stream()
            .filter(answer -> answer.result().outcome() == Outcome.APPLIED)
            .filter(answer -> answer.answeredAt().compareTo(delete.sentAt()) < 0)
            .toList();
    return before.stream().anyMatch(answer -> answer.change().group() == Schema.CATALOG)
        && before.stream().anyMatch(answer -> stands(answer, row.cell(answer.change().group())));
  }

  private static boolean stands(Answer answer, Cell cell) {
    return Schema.endsWithItsItem(cell.group())
        && !(cell.bulk() && Schema.isNumberedBySource(cell.group()))
        && cell.version() != null
        && cell.version().equals(answer.result().version());
  }

  private Stream<Overtaking> overtakings(Row row) {
    Version reached = row.cell(Schema.CATALOG).version();
    return overtakings().filter(it -> !it.bulkRow.change.version().isAfter(reached));
  }

  private Stream<Overtaking> overtakings() {
    return deletes.values().stream()
        .filter(delete -> delete.answer == null || !delete.answer.provesDeletion())
        .flatMap(delete ->
            ownersChanges.values().stream()
                .filter(other -> other.bulk && !delete.wasAnsweredBefore(other.sentAt))
                .filter(bulkRow -> bulkRow.change.version().isAfter(delete.change.version()))
                .map(bulkRow -> new Overtaking(delete, bulkRow)));
  }
}
