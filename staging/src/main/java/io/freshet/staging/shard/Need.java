package io.freshet.staging.shard;

import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An item's row that is about to be used, and perhaps some of its large values.
 *
 * @param onlyAt if given, the group's value is needed only if its source gave it this version
 */
public record Need(ItemId id, int group, @Nullable Version onlyAt) {
  private static final int NO_GROUP = -1;
  private static final int EVERY_GROUP = -2;

  public static Need row(ItemId id) {
    return value(id, NO_GROUP);
  }

  public static Need wholeRow(ItemId id) {
    return value(id, EVERY_GROUP);
  }

  public static Need value(ItemId id, int group) {
    return new Need(id, group, null);
  }

  boolean isRowAlone() {
    return group == NO_GROUP;
  }

  /** The cells whose values are needed and are not in the row. */
  List<Cell> leftOutOf(Row row) {
    if (group < 0) {
      return group == EVERY_GROUP ? row.cellsLeftOutAfter(-1) : List.of();
    }
    Cell cell = row.cell(group);
    return cell.isLeftOut() && (onlyAt == null || onlyAt.equals(cell.sourceVersion()))
        ? List.of(cell)
        : List.of();
  }
}
