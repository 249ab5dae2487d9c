package io.freshet.sources.postgres;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.Target;
import org.jspecify.annotations.Nullable;

/**
 * The bans that the log last stated of parents whose rows it gave only in part. Such a parent may
 * be owed when its delete comes, and its row can then never be read. If its ban is forgotten here,
 * the debt stands in its place, and hides the same items.
 */
final class LastVerdicts {
  private final Cache<Target, LoggedRow> rows =
      CacheBuilder.newBuilder().maximumSize(20_000).build();

  /**
   * Takes each change in order.
   *
   * @return for a delete, the row to stage just before it, with only its judged fields
   */
  @Nullable LoggedRow before(LoggedRow change) {
    Table.Tuple row = change.row();
    GroupSpec group = row.table().group();
    if (!row.table().mapping().keepsBans()) {
      return null;
    }
    Target parent = new Target(row.id(), group.id());
    LoggedRow last = rows.asMap().remove(parent);
    Table.Tuple verdict = change.verdict();
    if (verdict != null && verdict.hides()) {
      rows.put(parent, change.completedBy(verdict));
    }
    return change.given() == null ? null : last;
  }
}
