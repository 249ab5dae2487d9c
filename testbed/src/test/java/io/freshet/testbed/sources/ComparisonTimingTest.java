package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.sources.sql.Database;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Times the comparison of {@code -Drows} rows of PostgreSQL beside 5,000 changes a second. The
 * topic has no snapshot, so the first comparison loads the table. No later one may find a
 * difference.
 */
@EnabledIfSystemProperty(named = "rows", matches = "\\d+")
class ComparisonTimingTest {
  private static final int ROWS = Integer.getInteger("rows", 0);
  private static final int CHANGES_A_SECOND = 5000;
  private static final int CHANGES_A_COMMIT = 50;
  private static final int WRITERS = 4;
  private static final int AUDITS = Integer.getInteger("audits", 3);
  private static final String INSERT =
      """
      insert into videos select n, 'Video ' || n || ' of ' || md5(n::text), 'c' || n %% 50000,
        timestamptz '2026-01-01' + n * interval '1 s', n %% 9973, n %% 100 = 0
      from generate_series(%d, %d) n
      """;

  @TempDir Path folder;

  private final AtomicLong changes = new AtomicLong();
  private final AtomicInteger lastId = new AtomicInteger(ROWS);
  private volatile boolean isOver;

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void findsNoDifferenceBesideBusyWriters() throws Exception {
    try (KafkaBroker broker = new KafkaBroker();
        KafkaConnect connect = new KafkaConnect(broker);
        CapturedPostgres database =
            new CapturedPostgres(
                PostgresServer.start(
                    "shared_preload_libraries=pg_stat_statements",
                    "shared_buffers=2GB",
                    "synchronous_commit=off"))) {
      database.execute(
          """
          create extension pg_stat_statements;
          create role reader login password '%s' in role pg_read_all_data, pg_read_all_stats;
          create table videos (id bigint primary key, title text, creator text, published timestamptz,
            views bigint, blocked boolean);
          """
                  .formatted(database.server().password())
              + INSERT.formatted(1, ROWS));
      database.execute("vacuum analyze videos");
      broker.createTopic(
          "shop.public.videos",
          3,
          Map.of("segment.bytes", "50000000", "retention.bytes", "200000000"));
      Map<String, String> settings = new HashMap<>(KafkaConnect.LOSSLESS);
      settings.putAll(
          Map.of("snapshot.mode", "no_data", "producer.override.compression.type", "lz4"));
      connect.capture("shop", database, settings);
      String yaml =
          """
          owner: videos
          groups:
            videos:
              fields: {title: text, creator: keyword, published: timestamp, views: long, blocked: boolean}
              hide_when: {blocked: true}
          sources:
            videos: {type: kafka, brokers: '%s', topic: shop.public.videos, format: debezium, group: videos,
              connect: {url: '%s'}, database: {url: '%s'}}
          """
              .formatted(
                  broker.address(),
                  connect.url(),
                  database.server().url("reader", PostgresServer.DATABASE));
      try (LocalCluster cluster =
              LocalCluster.builder(folder).nodes(1).jvmOptions("-Xmx4g").yaml(yaml).start();
          Http http = new Http(cluster.urls(), Duration.ofSeconds(60));
          Tasks writers = new Tasks()) {
        try {
          IntStream.range(0, WRITERS)
              .forEach(writer -> writers.start(() -> write(database, writer)));
          time(database, cluster, http);
        } finally {
          isOver = true;
          try (Stream<String> log = Files.lines(cluster.log(0))) {
            log.filter(line -> line.contains("Passes") || line.contains("gap"))
                .forEach(System.out::println);
          }
        }
      }
    }
  }

  private void time(CapturedPostgres database, LocalCluster cluster, Http http) throws Exception {
    timed(
        "load",
        database,
        cluster,
        () ->
            await()
                .atMost(Duration.ofHours(1))
                .pollInterval(Duration.ofSeconds(1))
                .until(() -> auditOf(http).path("passes").asInt(0) > 0));
    long loaded = auditOf(http).path("repaired").asLong();
    for (int audit = 0; audit < AUDITS; audit++) {
      timed(
          "audit",
          database,
          cluster,
          () -> {
            for (String cursor = ""; cursor != null; ) {
              cursor =
                  http.post(0, "/v1/audit/sources?cursor=" + cursor, Json.MAPPER.createObjectNode())
                      .require("audit")
                      .path("cursor")
                      .stringValue(null);
            }
          });
    }
    timed(
        "routine",
        database,
        cluster,
        () -> Tasks.sleep(Duration.ofSeconds(Integer.getInteger("seconds", 200))));
    System.out.println(auditOf(http));
    assertThat(auditOf(http).path("repaired").asLong()).isEqualTo(loaded);
    assertThat(http.get(0, "/v1/sources").json().at("/sources/0/gaps")).isEmpty();
  }

  private static JsonNode auditOf(Http http) {
    return http.get(0, "/v1/status").json().at("/source_audits/0");
  }

  private void timed(String name, CapturedPostgres database, LocalCluster cluster, Runnable step)
      throws SQLException {
    database.execute("select pg_stat_statements_reset()");
    Supplier<Duration> cpu =
        () -> cluster.handles().getFirst().info().totalCpuDuration().orElseThrow();
    Duration cpuBefore = cpu.get();
    long changesBefore = changes.get();
    Stopwatch watch = Stopwatch.createStarted();
    step.run();
    double seconds = watch.elapsed().toMillis() / 1000.0;
    try (Connection connection = database.connect()) {
      System.out.printf(
          "%s: %.0f s beside %.0f changes a second; node's CPU %d s; the login ran %s; load average %.0f%n",
          name,
          seconds,
          (changes.get() - changesBefore) / seconds,
          cpu.get().minus(cpuBefore).toSeconds(),
          Database.column(
                  connection,
                  """
                  select sum(calls) || ' queries for ' || sum(rows) || ' rows in ' || round(sum(total_exec_time) / 1000) || ' s'
                  from pg_stat_statements where userid = 'reader'::regrole
                  """)
              .getFirst(),
          ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
  }

  /**
   * A few rows are far busier than the rest. Each writer has its own, so none waits for another.
   */
  private void write(CapturedPostgres database, int writer) {
    Random random = new Random(writer);
    Supplier<Integer> anyId =
        () -> (int) (Math.pow(random.nextDouble(), 4) * ROWS) / WRITERS * WRITERS + writer;
    long pause = Duration.ofSeconds(1).toNanos() * WRITERS * CHANGES_A_COMMIT / CHANGES_A_SECOND;
    try (Connection connection = database.connect();
        Statement statement = connection.createStatement()) {
      for (long due = System.nanoTime(); !isOver; due += pause) {
        Tasks.sleepUntil(due);
        int added = lastId.incrementAndGet();
        String edited =
            Stream.generate(anyId)
                .distinct()
                .limit(CHANGES_A_COMMIT - 3)
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        statement.execute(
            """
            update videos set views = views + 1 where id in (%s);
            update videos set blocked = not blocked where id = %d;
            delete from videos where id = %d;
            """
                    .formatted(
                        edited,
                        anyId.get(),
                        (ROWS / 2 + random.nextInt(ROWS / 2)) / WRITERS * WRITERS + writer)
                + INSERT.formatted(added, added));
        changes.addAndGet(CHANGES_A_COMMIT);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
