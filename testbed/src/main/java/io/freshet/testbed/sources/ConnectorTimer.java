package io.freshet.testbed.sources;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.Quillmarket;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Defence;
import io.freshet.sources.Sources;
import io.freshet.staging.Origin;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Times one connector at a time as it works off a backlog on a real server. Staging is replaced by
 * one that acknowledges every batch after a fixed delay, and keeps nothing.
 */
public final class ConnectorTimer {
  private static final Duration STAGING_DELAY = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final long FIRST_LSN = 22_900_808;
  private static final int SAMPLE_ROWS = 1000;

  /**
   * @param cpuMicros of this process for each change, without the server's
   */
  public record Rate(String connector, long changesPerSecond, double cpuMicros) {}

  private final Catalogue catalogue = new Catalogue(1);
  private final int changes;
  private final Path folder;
  private final AtomicLong acknowledged = new AtomicLong();
  private int nodes;

  public ConnectorTimer(int changes, Path folder) {
    this.changes = changes;
    this.folder = folder;
  }

  /** Catalog rows: a snapshot of them, then perhaps updates in transactions of 1 and 1,000 rows. */
  public List<Rate> postgres(boolean withLog) throws IOException {
    try (PostgresServer server =
            PostgresServer.start("synchronous_commit=off", "max_wal_size=4GB");
        SqlClient sql = new SqlClient(server);
        LoneSources node =
            node(
                "{type: postgres, url: '%s', tables: [{table: catalog, group: catalog}]}"
                    .formatted(server.url(PostgresServer.DATABASE)))) {
      Consumer<String> execute = statements -> server.execute(PostgresServer.DATABASE, statements);
      execute.accept(RealSources.resource("tables.sql"));
      sql.upsert(
          "catalog",
          Group.CATALOG.fields(),
          IntStream.range(0, SAMPLE_ROWS)
              .mapToObj(item -> SqlClient.row(catalogue, Write.put(item, Group.CATALOG, 1)))
              .toList());
      execute.accept(
          """
          create temporary table sample as table catalog;
          truncate catalog;
          insert into catalog
            select n, 1, title, description, creator_id, category, duration, published_at
            from generate_series(1, %d) n join sample on sample.id = 'v' || n %% %d
          """
              .formatted(changes, SAMPLE_ROWS));
      List<Rate> rates = new ArrayList<>(List.of(time("postgres snapshot", node)));
      for (int rows : withLog ? List.of(1, 1000) : List.<Integer>of()) {
        execute.accept(
            """
            do $$ begin for n in 1..%d loop
              update catalog set duration = duration + 1 where id = n::text;
              if n %% %d = 0 then commit; end if;
            end loop; end $$
            """
                .formatted(changes, rows));
        rates.add(time("postgres log, " + rows + " to a transaction", node));
      }
      return rates;
    }
  }

  /** What a Kafka source is timed on. */
  public enum Topic {
    SMALL("engagement events", Group.ENGAGEMENT, 3),
    WIDE("engagement events, 800 partitions", Group.ENGAGEMENT, 800),
    LARGE("catalog events", Group.CATALOG, 3),
    DEBEZIUM("Debezium with schemas, 1 partition", Group.CATALOG, 1),
    DEBEZIUM_WIDE("Debezium with schemas, 12 partitions", Group.CATALOG, 12);

    private final String label;
    private final Group group;
    private final int partitions;

    Topic(String label, Group group, int partitions) {
      this.label = "kafka, " + label;
      this.group = group;
      this.partitions = partitions;
    }

    public String label() {
      return label;
    }

    private boolean isDebezium() {
      return this == DEBEZIUM || this == DEBEZIUM_WIDE;
    }
  }

  public Rate kafka(Topic topic) throws IOException {
    String envelope = RealSources.resource("debezium-update.txt");
    String name = topic.group.label();
    try (KafkaBroker broker = new KafkaBroker()) {
      broker.createTopic(name, topic.partitions);
      try (KafkaProducer<String, String> producer = broker.producer()) {
        for (int item = 0; item < changes; item++) {
          Write write = Write.put(item, topic.group, 1);
          String event =
              topic.isDebezium()
                  ? envelope
                      .replace("LSN", Long.toString(FIRST_LSN + 200L * item))
                      .replace("ROW", SqlClient.row(catalogue, write).toString())
                  : RealSources.event(catalogue, write);
          producer.send(new ProducerRecord<>(name, Items.id(item), event));
        }
      }
      try (LoneSources node =
          node(
              "{type: kafka, brokers: '%s', topic: %2$s, group: %2$s, format: %3$s}"
                  .formatted(broker.address(), name, topic.isDebezium() ? "debezium" : "values"))) {
        return time(topic.label, node);
      }
    }
  }

  private LoneSources node(String source) {
    return new LoneSources(
        Quillmarket.yaml() + "sources:\n  timed: " + source + "\n",
        folder.resolve("node" + nodes++),
        EnumSet.allOf(Defence.class));
  }

  /** The clock starts after a third of the backlog, so connecting and compiling count little. */
  private Rate time(String name, LoneSources node) {
    acknowledged.set(0);
    try (Sources sources = node.start(new Acknowledger(node))) {
      await(() -> acknowledged.get() > changes / 3, sources);
      long first = acknowledged.get();
      long began = System.nanoTime();
      long cpuBefore = cpuNanos();
      await(() -> acknowledged.get() >= changes, sources);
      double count = (double) (acknowledged.get() - first);
      Rate rate =
          new Rate(
              name,
              Math.round(count * 1e9 / (System.nanoTime() - began)),
              Math.round((cpuNanos() - cpuBefore) / 100.0 / count) / 10.0);
      // Lets the connector record its position, so that the next backlog starts where this ended.
      Tasks.sleep(Duration.ofSeconds(3));
      return rate;
    }
  }

  private static void await(BooleanSupplier done, Sources sources) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!done.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException("the connector is stuck: " + sources.status().join());
      }
      Tasks.sleep(Duration.ofMillis(2));
    }
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private final class Acknowledger extends MemoryStaging {
    Acknowledger(LoneSources node) {
      super(node::configuration);
    }

    @Override
    public synchronized CompletableFuture<List<WriteResult>> write(
        Configuration configuration, Origin origin, List<? extends Change> batch) {
      return CompletableFuture.supplyAsync(
          () -> {
            acknowledged.addAndGet(batch.size());
            return Collections.nCopies(
                batch.size(), new WriteResult(Outcome.APPLIED, null, 0, 1, null, null));
          },
          CompletableFuture.delayedExecutor(
              STAGING_DELAY.toNanos(), TimeUnit.NANOSECONDS, Runnable::run));
    }
  }
}
