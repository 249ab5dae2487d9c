package io.freshet.sources.postgres.catalog;

import io.freshet.model.CaseFolding;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.sql.Caseless;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.values.Takedowns;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A mapped column, and how its text becomes a value.
 *
 * @param type the oid of its type
 * @param identity changes whenever the text of its values may have changed with no event
 * @param equality the differences of case that the server ignores in it
 * @param folding those that its values lose in staging; {@link Spelling} decides
 * @param operatorSchema where the operators of its type are, if they may be off the search path
 */
public record Column(
    Attribute attribute,
    SqlText.Shape shape,
    long type,
    String identity,
    CaseFolding equality,
    CaseFolding folding,
    @Nullable String operatorSchema) {
  /** Holds a column's place in a broken table. The log lacks it, as it does a virtual one. */
  static final Column UNREAD =
      new Column(
          new Attribute("", "", "v", false, false),
          new SqlText.Shape("text", false),
          0,
          "",
          CaseFolding.NONE,
          CaseFolding.NONE,
          null);

  /**
   * The chain leads through domains and arrays to the type of one value. The parts are all the
   * types within, since a renamed label or a new attribute changes rows with no event. A snapshot
   * goes by the id's order, which its collation decides. {@code pg_get_expr} would lock the table.
   */
  private static final String TYPE =
      """
      with recursive a as (select * from pg_attribute where attrelid = ?::oid and attname = ?),
        chain(type, depth, listed) as (
          select atttypid, 0, false from a
          union all
          select case t.typtype when 'd' then t.typbasetype else t.typelem end, depth + 1,
            listed or t.typtype <> 'd'
          from chain join pg_type t on t.oid = type
          where t.typtype = 'd' or t.typoutput = 'array_out'::regproc),
        parts(type) as (
          select atttypid from a
          union
          select part from parts join pg_type t on t.oid = type, lateral (
            select t.typbasetype union all select t.typelem
            union all select atttypid from pg_attribute where attrelid = t.typrelid and attnum > 0
            union all select rngsubtype from pg_range where t.oid in (rngtypid, rngmultitypid)
          ) within(part))
      select t.typname, listed, concat_ws(':', a.attnum, a.atttypid, a.atttypmod, a.attcollation,
          (select current_setting('lc_monetary') from parts where type = 'money'::regtype),
          (select md5(regexp_replace(adbin::text, ':location -?[0-9]+', '', 'g')) from pg_attrdef
            where adrelid = a.attrelid and adnum = a.attnum and a.attgenerated <> ''),
          (select md5(array_agg(enumlabel order by e.oid)::text)
            from parts join pg_enum e on enumtypid = type),
          (select array_agg(m.atttypid order by m.attrelid, m.attnum) from parts
            join pg_type p on p.oid = type
            join pg_attribute m on m.attrelid = p.typrelid and m.attnum > 0)),
        case t.typname when 'citext' then t.typnamespace::regnamespace::text end,
        (select c.oid::regcollation::text from pg_collation c
          where c.oid = a.attcollation and not c.collisdeterministic),
        a.atttypid
      from a, chain join pg_type t on t.oid = type order by depth desc limit 1
      """;

  static Column describe(Connection connection, long table, Attribute attribute)
      throws SQLException {
    return Database.query(
            connection,
            TYPE,
            row -> {
              String citextSchema = row.getString(4);
              CaseFolding equality;
              if (citextSchema != null) {
                equality = Caseless.ofCitext(connection);
              } else {
                equality = Caseless.under(connection, row.getString(5));
              }
              return new Column(
                  attribute,
                  new SqlText.Shape(row.getString(1), row.getBoolean(2)),
                  row.getLong(6),
                  row.getString(3),
                  equality,
                  CaseFolding.NONE,
                  citextSchema);
            },
            Long.toString(table),
            attribute.name())
        .getFirst();
  }

  public String name() {
    return attribute.name();
  }

  public String quoted() {
    return attribute.quoted();
  }

  Column foldedBy(CaseFolding chosen) {
    return new Column(attribute, shape, type, identity, equality, chosen, operatorSchema);
  }

  /** A comparison as the column's own type makes it, in SQL. */
  public String operator(String symbol) {
    return operatorSchema == null ? symbol : "operator(" + operatorSchema + "." + symbol + ")";
  }

  /** Whether the server holds equal some values whose text differs. */
  boolean hasSpellings() {
    return equality != CaseFolding.NONE || shape.type().equals("bpchar");
  }

  String id(String text) {
    return folding.fold(shape.unpadded(text));
  }

  /**
   * The field's value. One that equals a value under {@code hide_when} is spelled as it is there.
   */
  @Nullable Object read(String text, FieldSpec field, GroupSpec group) {
    return Takedowns.of(group, field)
        .spell(SqlText.read(text, shape, field), shape.kind(), equality, folding);
  }
}
