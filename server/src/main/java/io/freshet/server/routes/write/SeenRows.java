package io.freshet.server.routes.write;

import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import java.util.ArrayList;
import java.util.List;

/** Marks those rows of a complete import that have left no trace of their own. */
final class SeenRows implements BulkTurns.Rows {
  private static final WriteResult UNMARKED =
      WriteResult.refused(Outcome.THROTTLED, "the row is not marked as seen yet; send it again");

  private final List<ChangeBatch.Line> lines = new ArrayList<>();
  private final List<WriteResult> answers = new ArrayList<>();
  private int settled;

  /**
   * Each such line gets its answer back only once its mark is durable.
   *
   * @param areBackdated whether a stored row counts as written at a fence, which may be an old one
   */
  SeenRows(List<ChangeBatch.Line> written, boolean areBackdated) {
    for (ChangeBatch.Line line : written) {
      Outcome outcome = line.result.outcome();
      if (line.change != null
          && !outcome.asksForResend()
          && (areBackdated || outcome != Outcome.APPLIED)) {
        lines.add(line);
        answers.add(line.result);
        line.result = UNMARKED;
      }
    }
  }

  @Override
  public int left() {
    return lines.size() - settled;
  }

  @Override
  public List<Change> nextSlice(int rows, int bytes) {
    return lines.subList(settled, Math.min(lines.size(), settled + rows)).stream()
        .map(Slices::changeOf)
        .<Change>map(row -> new Change.Seen(row.id(), row.group()))
        .toList();
  }

  @Override
  public void settle(List<WriteResult> marks) {
    for (WriteResult mark : marks) {
      lines.get(settled).result = mark.outcome().isFailure() ? mark : answers.get(settled);
      settled++;
    }
  }
}
