package io.freshet.testbed.sources;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Defence;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.ModerationSource;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moderation is looked up in a PostgreSQL replica that is 30 seconds behind, while a backfill runs
 * on its primary. The server's own setting holds the replica back, so the lag is the same on any
 * machine and at any scale. The primary's log shows whether its budget was kept.
 */
public final class LaggingReplica implements Scenario {
  private static final Duration LAG = Duration.ofSeconds(30);
  private static final Duration PROMISED = Duration.ofSeconds(5);
  private static final Duration SAMPLE_GAP = Duration.ofMillis(100);
  private static final long FULL_BACKFILL = 11_000_000;
  private static final long BACKFILL_STEP = 20_000;
  private static final int PRIMARY_PER_SECOND = 100;

  /** Every node that looks values up keeps connections of its own. */
  private static final int CONNECTIONS = 1000;

  private static final String READER = "freshet";

  private record Servers(PostgresServer primary, PostgresServer replica, SqlClient sql) {}

  private @Nullable Servers servers;
  private long backfill;
  private String host = PostgresServer.LOOPBACK;

  @Override
  public String name() {
    return "lagging-replica";
  }

  @Override
  public Defence defence() {
    return Defence.LOOKUP_FENCE;
  }

  @Override
  public void listenOn(String address) {
    host = address;
  }

  @Override
  public void setUp(double scale, Path folder) throws IOException {
    backfill = Math.round(FULL_BACKFILL * scale);
    PostgresServer primary =
        PostgresServer.startOn(
            host,
            "log_parameter_max_length=0",
            "max_wal_size=4GB",
            "max_connections=" + CONNECTIONS);
    primary.execute(
        PostgresServer.DATABASE,
        RealSources.resource("tables.sql")
            + """
            create table audit (n bigint, note text);
            create role %1$s login password '%2$s';
            grant select on moderation to %1$s;
            alter role %1$s set log_statement = 'all'
            """
                .formatted(READER, primary.password()));
    servers = new Servers(primary, primary.startReplica(LAG), new SqlClient(primary));
  }

  @Override
  public ModerationSource moderation(Catalogue catalogue) {
    Servers started = requireNonNull(servers);
    return new ModerationSource() {
      @Override
      public String lookup() {
        return ("{url: '%s', primary_url: '%s', primary_per_second: %d,"
                + " query: 'select id, version, state from moderation where id = any(?)'}")
            .formatted(
                started.replica().url(READER, PostgresServer.DATABASE),
                started.primary().url(READER, PostgresServer.DATABASE),
                PRIMARY_PER_SECOND);
      }

      @Override
      public void commit(List<Write> writes) {
        started
            .sql()
            .upsert(
                "moderation",
                Group.MODERATION.fields(),
                writes.stream().map(write -> SqlClient.row(catalogue, write)).toList());
      }
    };
  }

  @Override
  public void run(Driver driver, Window window) {
    Servers started = requireNonNull(servers);
    AtomicBoolean done = new AtomicBoolean();
    try (Tasks tasks = new Tasks()) {
      tasks.start(() -> watchHidden(driver.target().http(), window, done));
      try {
        for (long row = 0; row < backfill; row += BACKFILL_STEP) {
          started
              .sql()
              .query(
                  "with added as (insert into audit select n, md5(n::text)"
                      + " from generate_series(?::bigint, ?::bigint) n) select 1",
                  Long.toString(row + 1),
                  Long.toString(Math.min(backfill, row + BACKFILL_STEP)));
        }
      } finally {
        done.set(true);
      }
    }
    try (SqlClient replica = new SqlClient(started.replica())) {
      String lag =
          replica
              .query(
                  "select extract(epoch from now() - coalesce(pg_last_xact_replay_timestamp(), pg_postmaster_start_time()))")
              .getFirst();
      window.measurement().figure("replica_lag_seconds", Double.parseDouble(lag));
    }
  }

  /** An item that owes its verdict is hidden, and nearly all verdicts turn out to allow it. */
  private static void watchHidden(Http http, Window window, AtomicBoolean backfilled) {
    double itemSeconds = 0;
    for (long last = System.nanoTime(); !(backfilled.get() && window.timeIsUp()); ) {
      Tasks.sleep(SAMPLE_GAP);
      Http.Reply status = http.get(http.pick(), "/v1/status");
      if (status.isOk()) {
        long now = System.nanoTime();
        itemSeconds += status.json().at("/groups/moderation/owed").asLong(0) * (now - last) / 1e9;
        last = now;
      }
    }
    window.measurement().figure("item_seconds_hidden", itemSeconds);
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    Measurement.Times freshness = measurement.freshness();
    driver
        .findings()
        .require(
            Check.SCENARIO,
            freshness != null && freshness.max() <= PROMISED.toMillis(),
            () -> "changes waited for the replica: " + freshness);
    int busiest = lookupsInBusiestSecond();
    measurement.figure("primary_lookups_in_busiest_second", busiest);
    driver
        .findings()
        .require(
            Check.SCENARIO,
            busiest <= PRIMARY_PER_SECOND,
            () ->
                "the primary got %d lookups in a second, with a budget of %d"
                    .formatted(busiest, PRIMARY_PER_SECOND));
  }

  private int lookupsInBusiestSecond() {
    try (Stream<String> lines = Files.lines(requireNonNull(servers).primary().log())) {
      double[] times =
          lines
              .filter(
                  line -> line.contains(" " + READER + " LOG:") && line.contains("from moderation"))
              .mapToDouble(line -> Double.parseDouble(line.substring(0, line.indexOf(' '))))
              .sorted()
              .toArray();
      int busiest = 0;
      for (int first = 0, last = 0; last < times.length; last++) {
        while (times[last] - times[first] >= 1) {
          first++;
        }
        busiest = Math.max(busiest, last - first + 1);
      }
      return busiest;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (servers != null) {
      servers.sql().close();
      servers.replica().close();
      servers.primary().close();
    }
  }
}
