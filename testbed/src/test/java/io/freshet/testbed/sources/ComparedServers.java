package io.freshet.testbed.sources;

import io.freshet.sources.audit.SourceAudits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A broker, Kafka Connect and one server of each kind, for sources that have {@code database}. */
final class ComparedServers implements AutoCloseable {
  private static final String PULSE = "pulse";

  final KafkaBroker broker = new KafkaBroker();
  final KafkaConnect connect = new KafkaConnect(broker, "offset.flush.interval.ms=1000");

  private final Map<String, CapturedDatabase> databases = new HashMap<>();

  ComparedServers() throws IOException {}

  /**
   * @param kind postgres or mysql
   */
  synchronized CapturedDatabase database(String kind) throws IOException {
    if (!databases.containsKey(kind)) {
      CapturedDatabase database =
          kind.equals("mysql") ? CapturedMySql.withGtids() : new CapturedPostgres();
      database.execute(
          "create table %s (id int primary key, beat int); insert into %1$s values (0, 0)"
              .formatted(PULSE));
      databases.put(kind, database);
    }
    return databases.get(kind);
  }

  /** Starts a connector for just these tables, and returns once it streams. */
  synchronized void capture(
      String name, CapturedDatabase database, Map<String, String> more, String... tables) {
    Map<String, String> settings = new HashMap<>(KafkaConnect.LOSSLESS);
    settings.put(
        "table.include.list",
        Stream.concat(Stream.of(tables), Stream.of(PULSE))
            .map(database::qualified)
            .collect(Collectors.joining(",")));
    settings.put("publication.autocreate.mode", "filtered");
    settings.put("status.update.interval.ms", "500");
    settings.putAll(more);
    connect.capture(name, database, settings);
  }

  /** Keeps changing a captured table that no source reads, so that Connect's offsets move. */
  static ExecutorService keepBusy(CapturedDatabase database) {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    var _ =
        thread.scheduleWithFixedDelay(
            () -> database.execute("update " + PULSE + " set beat = beat + 1"),
            0,
            250,
            TimeUnit.MILLISECONDS);
    return thread;
  }

  synchronized void remove(String connector) {
    connect.remove(connector);
  }

  /** The settings of a source, without its group and its {@code database}. */
  String source(String connector, CapturedDatabase database, String table) {
    return "type: kafka, brokers: '%s', topic: %s, format: debezium, connect: {url: '%s'}"
        .formatted(broker.address(), topic(connector, database, table), connect.url());
  }

  static String topic(String connector, CapturedDatabase database, String table) {
    return connector + "." + database.qualified(table);
  }

  /** Runs statements whose changes are not logged, or not published. */
  static void unlogged(String connector, CapturedDatabase database, String table, String sql) {
    database.execute(
        database instanceof CapturedMySql
            ? "set sql_log_bin = 0; " + sql
            : """
            begin; alter publication %1$s drop table %2$s; commit;
            begin; %3$s; commit;
            alter publication %1$s add table %2$s
            """
                .formatted(connector, table, sql));
  }

  /** Has every source compared now, and gives the ids that were repaired. */
  static List<String> audit(Rig rig) {
    List<String> repaired = new ArrayList<>();
    String cursor = null;
    do {
      SourceAudits.Answer page = rig.sources.audit(cursor).join();
      page.missed().forEach(missed -> repaired.add(missed.id()));
      cursor = page.cursor();
    } while (cursor != null);
    return repaired;
  }

  @Override
  public void close() {
    connect.close();
    databases.values().forEach(CapturedDatabase::close);
    broker.close();
  }
}
