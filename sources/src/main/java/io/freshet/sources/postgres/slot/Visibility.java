package io.freshet.sources.postgres.slot;

import com.google.common.base.Splitter;
import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The commits that a query shows. The log delivers a commit before it shows, above all while it
 * waits for a synchronous standby. Ids are cut to the 32 bits that the log gives, and wrap round.
 *
 * @param firstUnended no transaction from this one on shows
 * @param running those before it that do not show
 * @param logEnd every commit that shows is before this position
 */
public record Visibility(int firstUnended, Set<Integer> running, long logEnd) {
  /** Under repeatable read, that of all the transaction's queries. */
  public static Visibility of(Connection connection) throws SQLException {
    return Database.query(
            connection,
            "select pg_current_snapshot(), pg_current_wal_insert_lsn()",
            row -> parse(row.getString(1), Slots.position(row.getString(2))))
        .getFirst();
  }

  private static Visibility parse(String snapshot, long logEnd) {
    List<Integer> ids =
        Splitter.onPattern("[:,]")
            .omitEmptyStrings()
            .splitToStream(snapshot)
            .map(id -> (int) Long.parseUnsignedLong(id))
            .toList();
    return new Visibility(ids.get(1), ids.stream().skip(2).collect(Collectors.toSet()), logEnd);
  }

  public boolean shows(long xid) {
    return (int) xid - firstUnended < 0 && !running.contains((int) xid);
  }
}
