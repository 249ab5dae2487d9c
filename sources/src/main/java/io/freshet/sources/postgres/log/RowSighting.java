package io.freshet.sources.postgres.log;

import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Visibility;
import java.util.Objects;

/**
 * A row as its table showed it. A row's changes show in their order, so it is exactly what the last
 * of those that showed has left.
 *
 * @param writer the transaction, or the part of one, that wrote it
 * @param isOfSoleTable whether its source has no other table, whose changes could hide the item
 */
record RowSighting(Table.Tuple row, long writer, Visibility visibility, boolean isOfSoleTable)
    implements Sighting {

  @Override
  public long weight() {
    return row.weight();
  }

  @Override
  public LoggedRow complete(LoggedRow logged) {
    return logged.completedBy(row);
  }

  /** A value that the log left out is taken from a row of the change's own transaction. */
  @Override
  public boolean completes(LoggedRow logged) {
    for (int i = 0; i < row.values().length && writer != logged.xid(); i++) {
      if (Table.UNCHANGED.equals(logged.row().values()[i]) && !mayComeEarly(i)) {
        return false;
      }
    }
    return agreesWith(logged);
  }

  /**
   * A savepoint's row does not name its transaction, and so looks like a later one. It may give a
   * generated value, of which the log never gives an older one afterwards, but only if no takedown
   * can lie between: neither one in another table, nor one that this value would lift.
   */
  private boolean mayComeEarly(int column) {
    GroupSpec group = row.table().group();
    boolean isVerdict = column > 0 && row.table().mapping().judges(group.fields().get(column - 1));
    return isOfSoleTable
        && row.table().columns().get(column).attribute().isGenerated()
        && (!isVerdict || row.hides());
  }

  /** Whether it has every value that the log gives. */
  boolean agreesWith(LoggedRow logged) {
    for (int i = 0; i < row.values().length; i++) {
      Object given = logged.row().values()[i];
      if (!Table.UNCHANGED.equals(given) && !Objects.equals(given, row.values()[i])) {
        return false;
      }
    }
    return true;
  }
}
