package io.freshet.testbed.faults.outside;

import io.freshet.testbed.faults.history.Family;
import io.freshet.testbed.sources.PostgresServer;
import io.freshet.testbed.sources.SqlClient;
import java.util.ArrayList;
import java.util.List;

/** The tables of the {@link Family}s. A part has a serial key, and a block one with its item. */
public final class FamilyTables {
  static final String MAPPING =
      "{table: sheets, group: sheet}, {table: parts, group: parts, id: item, many: true},"
          + " {table: blocks, group: blocks, id: item, many: true}";

  private final SqlClient sql;

  FamilyTables(PostgresServer postgres, SqlClient sql) {
    this.sql = sql;
    postgres.execute(
        PostgresServer.DATABASE,
        """
        create table sheets (id text primary key, rank bigint);
        create table parts (id serial primary key, item text, rank bigint);
        create table blocks (item text, state text, primary key (item, state));
        create table families (name text primary key, step bigint);
        create function take_once(family text, number bigint, statements text) returns int language plpgsql as $$
        begin
          insert into families values (family, number)
            on conflict (name) do update set step = number where families.step < number;
          if found then execute statements; end if;
          return 1;
        end $$;
        """);
  }

  public void take(String name, long number) {
    List<String> statements = new ArrayList<>();
    for (String id : Family.ids(name)) {
      statements.add("delete from blocks where item = '%s'".formatted(id));
      statements.add("delete from parts where item = '%s' and rank >= 0".formatted(id));
      statements.add(
          "insert into sheets values ('%s', %d) on conflict (id) do update set rank = excluded.rank"
              .formatted(id, number));
      for (long rank : Family.parts(number)) {
        statements.add("insert into parts (item, rank) values ('%s', %d)".formatted(id, rank));
      }
      if (Family.hasWanderer(id, number)) {
        statements.add(
            number == 1
                ? "insert into parts (item, rank) values ('%s', %d)".formatted(id, Family.WANDERER)
                : "update parts set item = '%s' where item like '%s-_' and rank < 0"
                    .formatted(id, name));
      }
      statements.add("insert into blocks values ('%s', 'seen%d')".formatted(id, number));
      if (Family.isBlocked(id, number)) {
        statements.add("insert into blocks values ('%s', 'hidden')".formatted(id));
      }
    }
    sql.query(
        "select take_once(?, ?::bigint, ?)",
        name,
        Long.toString(number),
        String.join(";", statements));
  }
}
