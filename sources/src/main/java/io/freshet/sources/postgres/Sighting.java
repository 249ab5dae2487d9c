package io.freshet.sources.postgres;

import io.freshet.model.config.GroupSpec;
import java.util.Objects;

/**
 * A row as its table showed it. A row's changes show in their order, so it is exactly what the last
 * of those that showed has left.
 *
 * @param writer the transaction, or the part of one, that wrote it
 */
record Sighting(Table.Tuple row, long writer, Visibility visibility) {
  /**
   * Whether it {@linkplain #mayStandFor may stand for} a change, and lifts no takedown ahead of its
   * time. A generated verdict can come from columns that are not mapped, and so not compared.
   */
  boolean completes(LoggedRow logged) {
    GroupSpec group = row.table().group();
    for (int i = 1; i < row.values().length && writer != logged.xid(); i++) {
      if (Table.UNCHANGED.equals(logged.row().values()[i])
          && group.hideWhen().containsKey(group.fields().get(i - 1).id())
          && !ItemOrder.hides(row)) {
        return false;
      }
    }
    return mayStandFor(logged);
  }

  /**
   * Whether it can stand for a change that showed, though later ones may have shown too. A value
   * that the log left out is taken from a row of the change's own transaction. A generated one may
   * also be taken from a later row that agrees with the log, since the log never gives an older one
   * afterwards. That serves for savepoints, whose rows do not name their transaction.
   */
  boolean mayStandFor(LoggedRow logged) {
    for (int i = 0; i < row.values().length; i++) {
      if (Table.UNCHANGED.equals(logged.row().values()[i])
          && writer != logged.xid()
          && !row.table().columns().get(i).attribute().isGenerated()) {
        return false;
      }
    }
    return agreesWith(logged);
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
