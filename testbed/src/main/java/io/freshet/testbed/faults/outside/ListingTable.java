package io.freshet.testbed.faults.outside;

import io.freshet.testbed.faults.history.Listing;
import io.freshet.testbed.sources.PostgresServer;
import io.freshet.testbed.sources.SqlClient;

/** The table of a {@link Listing}. Each step is one transaction, which is safe to send again. */
public final class ListingTable {
  static final String GROUPS =
      """
      owner: catalog
      groups:
        catalog: {fields: {rank: long}}
        note: {fields: {rank: long}}
        topic: {fields: {rank: long}}
      """;
  static final String MAPPING = "{table: listings, group: catalog}";

  private static final String ATTACH =
      "alter table listings attach partition vanishing for values from ('%s') to (maxvalue)"
          .formatted(Listing.VANISHING);

  private final SqlClient sql;
  private int half;

  ListingTable(PostgresServer postgres, SqlClient sql) {
    this.sql = sql;
    postgres.execute(
        PostgresServer.DATABASE,
        """
        create table listings (id text collate "C" primary key, rank bigint) partition by range (id);
        create table steady partition of listings for values from (minvalue) to ('%s');
        create table vanishing (like listings including all);
        %s;
        create table progress as select -1::bigint as step;
        create function take(number bigint, statements text) returns int language plpgsql as $$
        begin
          update progress set step = number where step < number;
          if found then execute statements; end if;
          return 1;
        end $$;
        """
            .formatted(Listing.VANISHING, ATTACH));
  }

  /** The ids of each half end in the numbers below this one. */
  public void fill(int rowsOfAHalf) {
    half = rowsOfAHalf;
    run(0, insert(Listing.STEADY, 0) + insert(Listing.VANISHING, 0));
  }

  public void take(long number) {
    run(
        number,
        switch (Listing.step(number)) {
          case EDIT -> "update listings set rank = " + number;
          case TRUNCATE -> "truncate listings;" + insert(Listing.STEADY, number);
          case INSERT -> insert(Listing.VANISHING, number);
          case DETACH -> "alter table listings detach partition vanishing";
          case ATTACH -> ATTACH;
        });
  }

  private String insert(String prefix, long rank) {
    return "insert into listings select '%s' || n, %d from generate_series(0, %d) n;"
        .formatted(prefix, rank, half - 1);
  }

  private void run(long number, String statements) {
    sql.query("select take(?::bigint, ?)", Long.toString(number), statements);
  }
}
