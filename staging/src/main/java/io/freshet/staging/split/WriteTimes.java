package io.freshet.staging.split;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.MovedRows;
import org.jspecify.annotations.Nullable;

/**
 * A moved cell gets a new sequence in the child. A correction under a fence from before the split
 * must still replace what was written before that fence, so the cell takes that time along.
 */
final class WriteTimes {
  private WriteTimes() {}

  static void noteIn(MovedRows.Builder moved, Configuration configuration) {
    ByteWriter out = new ByteWriter(moved.getRows().size());
    for (ByteReader in = new ByteReader(moved.getRows()); in.hasMore(); ) {
      byte[] id = in.sized();
      boolean isParent = Parents.isParent(ItemId.fromUtf8(id));
      Row row = Row.wrap(in.sized());
      for (Cell cell : row.cellsChangedAfter(moved.getAfter())) {
        if (takesCorrections(configuration.group(cell.group()), isParent)) {
          row = row.with(withTimes(cell));
        }
      }
      out.sized(id).sized(row.bytes());
    }
    moved.setRows(out.toByteString());
  }

  private static Cell withTimes(Cell cell) {
    Cell timed = cell.precedence() == 0 ? cell.withPrecedence(cell.changedAt()) : cell;
    return (cell.owed() != null || cell.isWithdrawn())
        ? timed.withMarks(cell.marks().withUnsettledAt(cell.lastChangedAt()))
        : timed;
  }

  private static boolean takesCorrections(@Nullable GroupSpec group, boolean isParent) {
    return group != null
        && !group.numberedByStaging()
        && group.derive() == null
        && (group.link() == null || isParent);
  }
}
