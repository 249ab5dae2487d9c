package io.freshet.sources.postgres.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.support.Target;
import org.jspecify.annotations.Nullable;

/**
 * The bans, bounds and links that the log last stated of parents whose rows it gave only in part.
 * Such a parent may be owed when its delete comes, and its row can then never be read. If they are
 * forgotten here, the debt stands in their place.
 */
final class LastVerdicts {
  private final Cache<Target, LoggedRow> rows =
      CacheBuilder.newBuilder().maximumSize(20_000).build();

  /**
   * Takes each change in order.
   *
   * @return for a delete, the row to stage just before it, with only the fields that outlast it
   */
  @Nullable LoggedRow before(LoggedRow change) {
    Table.Tuple row = change.row();
    GroupSpec group = row.table().group();
    if (row.table().mapping().outlastingFields().isEmpty()) {
      return null;
    }
    Target parent = new Target(row.id(), group.id());
    LoggedRow last = rows.asMap().remove(parent);
    Table.Tuple verdict = change.verdict();
    if (verdict != null && LoggedRow.mayHideOnceDeleted(verdict)) {
      rows.put(parent, change.completedBy(verdict));
    }
    return change.given() == null ? null : last;
  }
}
