package io.freshet.sources.postgres.catalog;

import com.google.common.collect.Maps;
import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/**
 * Any column of a table or a partition, mapped or not.
 *
 * @param generation {@code s} if it is generated and stored, {@code v} if virtual, or empty
 * @param identifies whether it is in the replica identity, which a deferrable key never is
 */
public record Attribute(
    String name, String quoted, String generation, boolean unique, boolean identifies) {
  private static final String ALL =
      """
      select a.attname, quote_ident(a.attname), a.attgenerated::text,
        exists (select from pg_index i where i.indrelid = c.oid and i.indisunique and i.indisvalid
          and i.indimmediate and i.indnkeyatts = 1 and i.indkey[0] = a.attnum and i.indpred is null),
        c.relreplident = 'f' or exists (select from pg_index i where i.indrelid = c.oid
          and a.attnum = any(i.indkey[0:i.indnkeyatts - 1]) and i.indimmediate and i.indisvalid
          and (c.relreplident = 'd' and i.indisprimary or c.relreplident = 'i' and i.indisreplident))
      from pg_attribute a join pg_class c on c.oid = a.attrelid
      where c.oid = ? and a.attnum > 0 and not a.attisdropped order by a.attnum
      """;

  static Map<String, Attribute> readAll(Connection connection, long table) throws SQLException {
    return Maps.uniqueIndex(
        Database.query(
            connection,
            ALL,
            row ->
                new Attribute(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getBoolean(5)),
            Long.toString(table)),
        Attribute::name);
  }

  public boolean isGenerated() {
    return !generation.isEmpty();
  }

  boolean isVirtual() {
    return generation.equals("v");
  }
}
