package io.freshet.sources.postgres;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.Target;
import org.jspecify.annotations.Nullable;

/**
 * What the log last said of whether a parent is banned, where it gave only part of the row. Such a
 * parent may be owed when its delete comes. Its row can then never be read, and the debt would
 * stand as a ban.
 */
final class LastVerdicts {
  private final Cache<Target, LoggedRow> rows =
      CacheBuilder.newBuilder().maximumSize(20_000).build();

  /**
   * Takes each change in order.
   *
   * @return for a delete, the row to stage just before it, with only its {@code hide_when} fields
   */
  @Nullable LoggedRow before(LoggedRow change) {
    Table.Tuple row = change.row();
    GroupSpec group = row.table().group();
    if (!group.keepsBans()) {
      return null;
    }
    Target parent = new Target(row.id(), group.id());
    LoggedRow last = rows.asMap().remove(parent);
    if (row.isPartial()) {
      @Nullable Object[] values = row.values().clone();
      for (int i = 1; i < values.length; i++) {
        values[i] = group.hideWhen().containsKey(group.fields().get(i - 1).id()) ? values[i] : null;
      }
      Table.Tuple verdict = new Table.Tuple(row.table(), row.place(), values, false);
      if (!verdict.isPartial() && verdict.isUsable()) {
        rows.put(parent, change.completedBy(verdict));
      }
    }
    return change.removal() == null ? null : last;
  }
}
