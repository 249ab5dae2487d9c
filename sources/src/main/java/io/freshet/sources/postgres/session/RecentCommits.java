package io.freshet.sources.postgres.session;

import com.google.common.collect.Sets;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Visibility;
import io.freshet.sources.postgres.wire.PgOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The transactions that the log has delivered, until queries are known to show them. They tell an
 * open writer that a read must wait for from one that has not committed. Any thread may call.
 */
public final class RecentCommits {
  private final Map<Long, Long> positionsByXid = new ConcurrentHashMap<>();

  /** An earlier session may have been delivered any writer that is open as this one begins. */
  void begin(Connection connection, List<Table> tables) throws SQLException {
    for (Table table : tables) {
      table.openWriters(connection).forEach(xid -> positionsByXid.put(xid, 0L));
    }
  }

  public void note(PgOutput.Begin transaction) {
    positionsByXid.put(transaction.xid(), transaction.commit());
  }

  public void forgetShown(Visibility visibility) {
    positionsByXid.keySet().removeIf(visibility::shows);
  }

  public RecentCommits copy() {
    RecentCommits copy = new RecentCommits();
    copy.positionsByXid.putAll(positionsByXid);
    return copy;
  }

  /**
   * The position of the first commit that a query does not show, or the highest if it shows all.
   */
  public long firstMissedBy(Visibility visibility) {
    return firstAmong(Sets.filter(positionsByXid.keySet(), xid -> !visibility.shows(xid)));
  }

  /** The position of the first commit among open writers, or the highest if none has one. */
  public long firstAmong(Set<Long> open) {
    return open.stream()
        .mapToLong(xid -> positionsByXid.getOrDefault(xid, Long.MAX_VALUE))
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
