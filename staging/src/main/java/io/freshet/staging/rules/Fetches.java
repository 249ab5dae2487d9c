package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.staging.rules.WriteRules.Decision;

/**
 * The rules for a lookup's reply, which may be ahead of its stream. Until the stream has caught up,
 * the cell remembers how far that has come: a delete on its way divides the versions there, and not
 * at the reply's. What a delete does behind an owner's reply is for {@link Inheritance}.
 */
record Fetches(Step step, Cell cell) {
  Decision store(Change.Fetched reply) {
    SourceRules source = new SourceRules(step, cell);
    if (source.revealsAtStoredVersion(reply.version(), reply.fields())) {
      return source.conflictWithTakedown(reply.version());
    }
    Decision decision = source.put(reply.version(), reply.fields());
    Version before = cell.marks().fetched() ? cell.marks().streamed() : source.bar();
    Version streamed = Version.max(reply.announced(), Version.max(before, cell.owed()));
    Row row = decision.row();
    if (row == null || decision.outcome() != Outcome.APPLIED) {
      return noting(reply.announced(), decision);
    }
    return marked(decision, row, requireNonNull(streamed));
  }

  /** Notes how far the stream has come, by a change of its that left the value standing. */
  Decision noting(Version streamed, Decision decision) {
    if (!cell.marks().fetched() || cell.version() == null || decision.outcome().isFailure()) {
      return decision;
    }
    Row row =
        decision.row() != null
            ? decision.row()
            : step.row().with(new SourceRules(step, cell).touched());
    Marks marks = row.cell(cell.group()).marks();
    return (marks.fetched() && streamed.isAfter(marks.streamed()))
        ? marked(decision, row, streamed)
        : decision;
  }

  /** Whether a deleted item's floor is a fetched version, which may be the next item's first. */
  boolean hasOpenFloor() {
    return cell.version() == null && cell.marks().fetched() && !step.bulk();
  }

  private Decision marked(Decision decision, Row row, Version streamed) {
    Cell after = row.cell(cell.group());
    boolean isAhead = requireNonNull(after.sourceVersion()).isAfter(streamed);
    Marks marks = after.marks().withFetched(isAhead).withStreamed(isAhead ? streamed : null, false);
    return step.changed(
        decision.outcome(), requireNonNull(decision.version()), row.with(after.withMarks(marks)));
  }
}
