package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.cli.cluster.Quillmarket;
import io.freshet.model.json.Json;
import io.freshet.testbed.load.FreshetTarget;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import tools.jackson.databind.JsonNode;

/**
 * Times a new cluster as one connector works off a backlog on a real server, with one row for each
 * item. It then counts the items, and compares a sample of them with the source.
 */
public record ConnectorTimer(Catalogue catalogue, int rows) {
  /** The events are made up, so there is no Kafka Connect or database to check them against. */
  private static final String MADE_UP_DEBEZIUM = "debezium, unchecked: true, reuses_ids: false";

  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final long FIRST_LSN = 22_900_808;
  private static final int ROWS_A_WRITE = 1000;
  private static final int COMPARED_ITEMS = 20_000;
  private static final int ITEMS_A_SEARCH = 200;

  /** What a connector is timed on. */
  public enum Backlog {
    TABLE("postgres snapshot", Group.CATALOG, 0),
    SMALL("kafka, engagement events, 3 partitions", Group.ENGAGEMENT, 3),
    WIDE("kafka, engagement events, 800 partitions", Group.ENGAGEMENT, 800),
    LARGE("kafka, catalog events, 3 partitions", Group.CATALOG, 3),
    DEBEZIUM("kafka, Debezium with schemas, 1 partition", Group.CATALOG, 1),
    DEBEZIUM_WIDE("kafka, Debezium with schemas, 24 partitions", Group.CATALOG, 24);

    public final String label;
    private final Group group;
    private final int partitions;

    Backlog(String label, Group group, int partitions) {
      this.label = label;
      this.group = group;
      this.partitions = partitions;
    }

    private boolean isDebezium() {
      return this == DEBEZIUM || this == DEBEZIUM_WIDE;
    }
  }

  /**
   * Rows a second, from the moment at which the source is configured.
   *
   * @param warm until staged, without the first third
   * @param cpuMicros of all nodes for each row, until it is searchable
   */
  public record Rate(long staged, long warm, long searchable, double cpuMicros) {}

  public Rate time(Backlog backlog, LocalClusterBuilder nodes) throws IOException {
    return backlog == Backlog.TABLE ? timeTable(nodes) : timeTopic(backlog, nodes);
  }

  private Rate timeTable(LocalClusterBuilder nodes) throws IOException {
    try (PostgresServer server =
            PostgresServer.start("synchronous_commit=off", "max_wal_size=4GB");
        SqlClient sql = new SqlClient(server)) {
      server.execute(PostgresServer.DATABASE, RealSources.resource("tables.sql"));
      fill(
          Group.CATALOG,
          writes ->
              sql.upsert(
                  "catalog",
                  Group.CATALOG.fields(),
                  writes.stream().map(write -> SqlClient.row(catalogue, write)).toList()));
      server.execute(PostgresServer.DATABASE, "vacuum analyze catalog");
      server.execute(PostgresServer.DATABASE, "checkpoint");
      return timeSource(
          "{type: postgres, url: '%s', tables: [{table: catalog, group: catalog}]}"
              .formatted(server.url(PostgresServer.DATABASE)),
          Group.CATALOG,
          nodes);
    }
  }

  private Rate timeTopic(Backlog backlog, LocalClusterBuilder nodes) throws IOException {
    String envelope = RealSources.resource("debezium-update.txt");
    String name = backlog.group.label();
    try (KafkaBroker broker = new KafkaBroker()) {
      broker.createTopic(name, backlog.partitions);
      // The producer's 32 MB must hold a batch for each partition.
      int batch = Math.min(512 << 10, (16 << 20) / backlog.partitions);
      try (KafkaProducer<String, String> producer =
          broker.producer(Map.of("linger.ms", 500, "batch.size", batch))) {
        fill(
            backlog.group,
            writes -> {
              for (Write write : writes) {
                String event =
                    backlog.isDebezium()
                        ? envelope
                            .replace("LSN", Long.toString(FIRST_LSN + 200L * write.item()))
                            .replace("ROW", SqlClient.row(catalogue, write).toString())
                        : RealSources.event(catalogue, write);
                var _ = producer.send(new ProducerRecord<>(name, Items.id(write.item()), event));
              }
            });
      }
      return timeSource(
          "{type: kafka, brokers: '%s', topic: %2$s, group: %2$s, format: %3$s}"
              .formatted(
                  broker.address(), name, backlog.isDebezium() ? MADE_UP_DEBEZIUM : "values"),
          backlog.group,
          nodes);
    }
  }

  private void fill(Group group, Consumer<List<Write>> server) {
    IntStream.range(0, Math.ceilDiv(rows, ROWS_A_WRITE))
        .parallel()
        .mapToObj(page ->
            IntStream.range(page * ROWS_A_WRITE, Math.min(rows, (page + 1) * ROWS_A_WRITE))
                .mapToObj(item -> Write.put(item, group, 1))
                .toList())
        .forEach(server);
  }

  /** The group is made the owner, so that each row makes an item that a search can find. */
  private Rate timeSource(String source, Group group, LocalClusterBuilder nodes)
      throws IOException {
    String yaml = Quillmarket.yaml().replace("owner: catalog", "owner: " + group.label());
    try (LocalCluster cluster = nodes.yaml(yaml).start();
        Http http = new Http(cluster.urls(), Duration.ofSeconds(30))) {
      http.call(0, "PUT", "/v1/config", (yaml + "sources:\n  timed: " + source).getBytes(UTF_8))
          .require("add the source");
      long began = System.nanoTime();
      long cpuBefore = cpuNanos(cluster);
      long warmAt = await(http, () -> staged(http) > rows / 3);
      long cold = staged(http);
      long stagedAt = await(http, () -> staged(http) >= rows);
      long searchableAt = await(http, () -> total(http) == rows);
      long cpu = cpuNanos(cluster) - cpuBefore;
      compare(new FreshetTarget(http, catalogue, true), group);
      return new Rate(
          Math.round(rows * 1e9 / (stagedAt - began)),
          Math.round((rows - cold) * 1e9 / (stagedAt - warmAt)),
          Math.round(rows * 1e9 / (searchableAt - began)),
          cpu / 1000.0 / rows);
    }
  }

  private void compare(FreshetTarget cluster, Group group) {
    int step = Math.ceilDiv(rows, COMPARED_ITEMS);
    List<Integer> sample =
        IntStream.range(0, rows).filter(item -> item % step == 0).boxed().toList();
    for (List<Integer> page : Lists.partition(sample, ITEMS_A_SEARCH)) {
      JsonNode hits = cluster.search(Http.ANY, page, Set.of(group)).require("search").path("hits");
      if (hits.valueStream().filter(hit -> isRight(hit, group)).count() != page.size()) {
        throw new CommandException("the index differs from the source among the items " + page);
      }
    }
  }

  private boolean isRight(JsonNode hit, Group group) {
    Integer item = Items.number(hit.path("id").asString());
    return item != null
        && catalogue.matches(hit.path("groups").path(group.label()).path("fields"), item, group, 1);
  }

  private static long staged(Http http) {
    return http.get(0, "/v1/sources")
        .require("list the sources")
        .path("sources")
        .valueStream()
        .filter(source -> source.path("name").asString().equals("timed"))
        .mapToLong(source -> source.path("changes").asLong())
        .sum();
  }

  private static long total(Http http) {
    Http.Reply reply =
        http.post(0, "/v1/search", Json.MAPPER.readTree("{\"limit\": 0, \"count\": true}"));
    return reply.isOk() ? reply.json().path("total").asLong() : 0;
  }

  /** Gives the {@link System#nanoTime} at which it was seen to be done. */
  private static long await(Http http, BooleanSupplier done) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!done.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException("the connector is stuck: " + http.get(0, "/v1/sources"));
      }
      Tasks.sleep(Duration.ofMillis(200));
    }
    return System.nanoTime();
  }

  private static long cpuNanos(LocalCluster cluster) {
    return cluster.handles().stream()
        .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
