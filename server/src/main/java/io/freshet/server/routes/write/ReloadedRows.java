package io.freshet.server.routes.write;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A further write for some rows of a complete import. Each such line gets its answer back only once
 * that is durable.
 */
final class ReloadedRows implements BulkTurns.Rows {
  private static final WriteResult UNMARKED =
      WriteResult.refused(Outcome.THROTTLED, "the row is not marked as seen yet; send it again");

  private final List<ChangeBatch.Line> lines = new ArrayList<>();
  private final List<WriteResult> answers = new ArrayList<>();
  private final BiFunction<Change, WriteResult, Change> further;
  private Predicate<Outcome> replacesAnswer =
      outcome -> outcome.isFailure() || outcome == Outcome.APPLIED;
  private int settled;

  private ReloadedRows(
      List<ChangeBatch.Line> written,
      BiPredicate<Change, WriteResult> needsIt,
      BiFunction<Change, WriteResult, Change> further) {
    this.further = further;
    for (ChangeBatch.Line line : written) {
      if (line.change != null && needsIt.test(line.change, line.result)) {
        lines.add(line);
        answers.add(line.result);
        line.result = UNMARKED;
      }
    }
  }

  /**
   * Marks the rows that have left no trace of their own.
   *
   * @param areBackdated whether a stored row counts as written at a fence, which may be an old one
   */
  static ReloadedRows seen(
      List<ChangeBatch.Line> written, boolean areBackdated, UnaryOperator<Change> mark) {
    return new ReloadedRows(
        written,
        (_, answer) ->
            !answer.outcome().asksForResend()
                && (areBackdated || answer.outcome() != Outcome.APPLIED),
        (row, _) -> mark.apply(row));
  }

  /** A bulk correction ends no withdrawal, so each that has lost is also sent as a plain row. */
  static ReloadedRows uncorrected(List<ChangeBatch.Line> written, UnaryOperator<Change> meaning) {
    return new ReloadedRows(
        written,
        (_, answer) -> answer.outcome() == Outcome.SUPERSEDED,
        (row, _) -> meaning.apply(row));
  }

  /** The rows that no version orders. A conflict means a write since the fence. */
  static ReloadedRows unordered(
      List<ChangeBatch.Line> written,
      UnaryOperator<Change> meaning,
      UnorderedRows order,
      Set<ItemId> hidden) {
    ReloadedRows rows =
        new ReloadedRows(
            written,
            (row, answer) ->
                !hidden.contains(row.id()) && order.isForTheFence(meaning.apply(row), answer),
            (row, lost) ->
                UnorderedRows.overruling(
                    meaning.apply(row), requireNonNullElse(lost.version(), Version.of(0))));
    rows.replacesAnswer = rows.replacesAnswer.and(outcome -> outcome != Outcome.CONFLICT);
    return rows;
  }

  /**
   * The owner's rows that tombstones have refused. One that names its life is of the deleted item.
   */
  static List<Change.Valued> refused(
      List<ChangeBatch.Line> written, UnaryOperator<Change> meaning, int owner) {
    List<Change.Valued> rows = new ArrayList<>();
    for (ChangeBatch.Line line : written) {
      if (line.change != null
          && line.result.outcome() == Outcome.DELETED
          && meaning.apply(line.change) instanceof Change.Valued row
          && row.group() == owner) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** Those that {@link #unordered} sends, unless their items are to stay hidden. */
  static List<Change.Found> mayOverrule(
      List<ChangeBatch.Line> written, UnaryOperator<Change> meaning, UnorderedRows order) {
    return written.stream()
        .filter(line ->
            line.change != null && order.isForTheFence(meaning.apply(line.change), line.result))
        .map(line -> (Change.Found) meaning.apply(Slices.changeOf(line)).lifeless())
        .toList();
  }

  @Override
  public int left() {
    return lines.size() - settled;
  }

  @Override
  public List<Change> nextSlice(int rows, int bytes) {
    return IntStream.range(settled, Math.min(lines.size(), settled + rows))
        .mapToObj(i -> further.apply(Slices.changeOf(lines.get(i)), answers.get(i)))
        .toList();
  }

  @Override
  public void settle(List<WriteResult> marks) {
    for (WriteResult mark : marks) {
      lines.get(settled).result = replacesAnswer.test(mark.outcome()) ? mark : answers.get(settled);
      settled++;
    }
  }
}
