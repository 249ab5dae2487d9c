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

  /** Catalog rows: a snapshot of them, then updates in transactions of one row and of 1,000. */
  public List<Rate> postgres() throws IOException {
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
      for (int rows : List.of(1, 1000)) {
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

  /** The workload's smallest events, and its catalog's, which are large. */
  public List<Rate> kafka() throws IOException {
    List<Rate> rates = new ArrayList<>();
    try (KafkaBroker broker = new KafkaBroker()) {
      for (Group group : List.of(Group.ENGAGEMENT, Group.CATALOG)) {
        broker.createTopic(group.label(), 3);
        try (KafkaProducer<String, String> producer = broker.producer()) {
          for (int item = 0; item < changes; item++) {
            String event = RealSources.event(catalogue, Write.put(item, group, 1));
            producer.send(new ProducerRecord<>(group.label(), Items.id(item), event));
          }
        }
        try (LoneSources node =
            node(
                "{type: kafka, brokers: '%s', topic: %2$s, group: %2$s}"
                    .formatted(broker.address(), group.label()))) {
          rates.add(time("kafka, " + group.label() + " events", node));
        }
      }
    }
    return rates;
  }

  private LoneSources node(String source) {
    return new LoneSources(
        Quillmarket.yaml() + "sources:\n  timed: " + source + "\n",
        folder.resolve("node" + nodes++),
        EnumSet.allOf(Defence.class));
  }

  /** The clock starts with the first acknowledgement, so connecting is not counted. */
  private Rate time(String name, LoneSources node) {
    acknowledged.set(0);
    try (Sources sources = node.start(new Acknowledger(node))) {
      await(() -> acknowledged.get() > 0, sources);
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
