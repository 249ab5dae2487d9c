package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a decision of the {@link WriteRules} for the like changes of one batch. A load puts a
 * first value into the same groups of thousands of items. Where nothing follows from a group, the
 * rules read neither that value nor the rest of the row, so the cell that they make for one item is
 * the pattern for all. See journal/loaded-items.md.
 */
public final class FirstValues {
  /** A value's marks say which fields its sender knew, and so depend on its width. */
  private static final int WIDTHS = 8;

  private record Pattern(int width, Cell cell) {}

  private final Configuration configuration;
  private final @Nullable Pattern[] patterns;

  public FirstValues(Configuration configuration) {
    this.configuration = configuration;
    boolean isSettled =
        configuration.transition().second() == null && configuration.nextModels().isEmpty();
    int groups = configuration.groups().stream().mapToInt(GroupSpec::id).max().orElse(-1) + 1;
    patterns = new Pattern[isSettled ? groups * WIDTHS : 0];
  }

  /** The only cell that the rules would set for this change; null if they must be asked. */
  public @Nullable Cell repeated(Row row, Change change, long sequence) {
    if (!(change instanceof Change.Put put) || !isFirst(row, put)) {
      return null;
    }
    int width = put.fields().width();
    Pattern pattern = patterns[placeOf(put, width)];
    return pattern == null || pattern.width != width ? null : like(pattern.cell, put, sequence);
  }

  /** Takes what the rules have decided of a change on this row. */
  public void learn(Row row, Change change, long sequence, Decision decision) {
    if (!(change instanceof Change.Put put)
        || decision.outcome() != Outcome.APPLIED
        || decision.touched().size() != 1
        || !isFirst(row, put)) {
      return;
    }
    int width = put.fields().width();
    Cell made = decision.touched().getFirst();
    if (patterns[placeOf(put, width)] == null
        && standsAlone(put.group())
        && put.version().equals(decision.version())
        && List.of(like(made, put, sequence)).equals(decision.touched())) {
      patterns[placeOf(put, width)] = new Pattern(width, made);
    }
  }

  private boolean isFirst(Row row, Change.Put put) {
    return put.group() < patterns.length / WIDTHS
        && !row.isDeleted()
        && !row.has(put.group())
        && put.fields().unstated() == null
        && !put.id().isApart();
  }

  private static int placeOf(Change.Put put, int width) {
    return put.group() * WIDTHS + width % WIDTHS;
  }

  /** Whatever else a pattern held would be one item's own, so such a cell is not like itself. */
  private static Cell like(Cell pattern, Change.Put put, long sequence) {
    Marks marks = pattern.marks();
    return new Cell(
        put.group(),
        sequence,
        put.version(),
        null,
        pattern.bulk(),
        0,
        put.fields(),
        marks.isEmpty() ? marks : Marks.NONE.withKnown(marks.known()));
  }

  /** Whether the group's values are stored as they come, and no other group reads them. */
  private boolean standsAlone(int id) {
    GroupSpec group = configuration.group(id);
    return group != null
        && group.inputs().isEmpty()
        && !group.many()
        && !group.isConverted()
        && !configuration.isReshaped(group)
        && configuration.dependents().stream().noneMatch(other -> configuration.follows(other, id));
  }
}
