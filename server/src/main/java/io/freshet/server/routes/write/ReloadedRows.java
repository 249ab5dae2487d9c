package io.freshet.server.routes.write;

import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A further write for some rows of a complete import. Each such line gets its answer back only once
 * that is durable.
 */
final class ReloadedRows implements BulkTurns.Rows {
  private static final WriteResult UNMARKED =
      WriteResult.refused(Outcome.THROTTLED, "the row is not marked as seen yet; send it again");

  private final List<ChangeBatch.Line> lines = new ArrayList<>();
  private final List<WriteResult> answers = new ArrayList<>();
  private final UnaryOperator<Change> further;
  private int settled;

  private ReloadedRows(
      List<ChangeBatch.Line> written, Predicate<Outcome> needsIt, UnaryOperator<Change> further) {
    this.further = further;
    for (ChangeBatch.Line line : written) {
      if (line.change != null && needsIt.test(line.result.outcome())) {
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
  static ReloadedRows seen(List<ChangeBatch.Line> written, boolean areBackdated) {
    return new ReloadedRows(
        written,
        outcome -> !outcome.asksForResend() && (areBackdated || outcome != Outcome.APPLIED),
        row -> new Change.Seen(row.id(), row.group()));
  }

  /** A bulk correction ends no withdrawal, so each that has lost is also sent as a plain row. */
  static ReloadedRows uncorrected(List<ChangeBatch.Line> written, UnaryOperator<Change> meaning) {
    return new ReloadedRows(written, Outcome.SUPERSEDED::equals, meaning);
  }

  @Override
  public int left() {
    return lines.size() - settled;
  }

  @Override
  public List<Change> nextSlice(int rows, int bytes) {
    return lines.subList(settled, Math.min(lines.size(), settled + rows)).stream()
        .map(Slices::changeOf)
        .map(further)
        .toList();
  }

  @Override
  public void settle(List<WriteResult> marks) {
    for (WriteResult mark : marks) {
      lines.get(settled).result =
          (mark.outcome().isFailure() || mark.outcome() == Outcome.APPLIED)
              ? mark
              : answers.get(settled);
      settled++;
    }
  }
}
