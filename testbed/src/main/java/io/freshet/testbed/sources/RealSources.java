package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import com.google.common.io.Resources;
import com.google.common.util.concurrent.Futures;
import io.freshet.model.json.Json;
import io.freshet.sources.sql.SqlText;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Quillmarket's own systems: PostgreSQL with a streaming replica, Kafka, and the stand-in services.
 * Writes go to them, and never to the cluster, which finds them through its configuration.
 */
public final class RealSources implements AutoCloseable {
  static final Set<Group> IN_TABLES =
      EnumSet.of(Group.CATALOG, Group.CREATOR, Group.RIGHTS, Group.MONETIZATION);
  static final Set<Group> IN_TOPICS =
      EnumSet.of(Group.MODERATION, Group.ENGAGEMENT, Group.TAGS, Group.THUMBNAIL, Group.TRANSCRIPT);

  private static final int PARTITIONS = 3;

  private final Closer running = Closer.create();
  private final Catalogue catalogue;
  private final PostgresServer postgres;
  private final KafkaBroker broker;
  private final SqlClient sql;
  private final StandIns services;
  private final KafkaProducer<String, String> producer;

  /** Starts them all. They end with this program at the latest. */
  public RealSources(Catalogue catalogue) throws IOException {
    this(catalogue, PostgresServer.LOOPBACK);
  }

  /** The same at one of this machine's hosts, for nodes on other machines. */
  public RealSources(Catalogue catalogue, String host) throws IOException {
    this.catalogue = catalogue;
    postgres = PostgresServer.startOn(host);
    running.register(postgres::close);
    postgres.execute(PostgresServer.DATABASE, resource("tables.sql"));
    PostgresServer standby = postgres.startReplica(Duration.ZERO);
    running.register(standby::close);
    broker = new KafkaBroker(host, "");
    running.register(broker::close);
    IN_TOPICS.forEach(group -> broker.createTopic(group.label(), PARTITIONS));
    sql = new SqlClient(postgres);
    running.register(sql::close);
    SqlClient replica = new SqlClient(standby);
    running.register(replica::close);
    services = new StandIns(host, sql, replica, this::decide);
    running.register(services::close);
    producer = broker.producer();
    running.register(() -> producer.close(Duration.ZERO));
  }

  static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(RealSources.class, name), UTF_8);
  }

  /** The configuration of a cluster that reads from these systems. */
  public String yaml() throws IOException {
    return resource("real-sources.yaml")
        .replace("SERVICES", services.url())
        .replace("BROKER", broker.address())
        .replace("DATABASE", postgres.url(PostgresServer.DATABASE));
  }

  public Catalogue catalogue() {
    return catalogue;
  }

  public PostgresServer postgres() {
    return postgres;
  }

  public KafkaBroker broker() {
    return broker;
  }

  public String servicesUrl() {
    return services.url();
  }

  public SqlClient sql() {
    return sql;
  }

  /** Returns once the system that owns each write's group has it. Other groups' are skipped. */
  public void write(List<Write> writes) {
    List<Future<?>> events = new ArrayList<>();
    for (Group group : Group.ALL) {
      List<Write> puts =
          writes.stream()
              .filter(write -> write.group() == group && write.kind() == Write.Kind.PUT)
              .toList();
      if (IN_TABLES.contains(group) || group == Group.MODERATION) {
        sql.upsert(
            group.label(),
            group.fields(),
            puts.stream().map(put -> SqlClient.row(catalogue, put)).toList());
      }
      if (IN_TOPICS.contains(group)) {
        puts.forEach(put -> events.add(produce(put)));
      }
    }
    List<String> deleted =
        writes.stream()
            .filter(write -> write.kind() == Write.Kind.DELETE)
            .map(write -> Items.id(write.item()))
            .toList();
    if (!deleted.isEmpty()) {
      sql.query("delete from catalog where id = any(?) returning 1", SqlText.array(deleted));
    }
    events.forEach(Futures::getUnchecked);
  }

  /** Does what the moderation service does: stores a verdict, then announces its version. */
  public void decide(String id, long version, String state) {
    ObjectNode event = Json.MAPPER.createObjectNode().put("id", id).put("version", version);
    Group group = Group.MODERATION;
    sql.upsert(group.label(), group.fields(), List.of(event.deepCopy().put("state", state)));
    Futures.getUnchecked(producer.send(new ProducerRecord<>(group.label(), id, event.toString())));
  }

  private void decide(JsonNode verdict) {
    decide(
        verdict.path("id").asString(),
        verdict.path("version").asLong(),
        verdict.path("state").asString());
  }

  private Future<?> produce(Write write) {
    String id = Items.id(write.item());
    return producer.send(new ProducerRecord<>(write.group().label(), id, event(catalogue, write)));
  }

  /** A write as its topic's event. */
  static String event(Catalogue catalogue, Write write) {
    ObjectNode event = Json.MAPPER.createObjectNode();
    if (write.group() == Group.TRANSCRIPT) {
      return event.put("op", "u").set("after", SqlClient.row(catalogue, write)).toString();
    }
    event.put("id", Items.id(write.item())).put("version", write.version());
    if (write.group() != Group.MODERATION) {
      event.set("fields", SqlClient.fields(catalogue, write));
    }
    return event.toString();
  }

  @Override
  public synchronized void close() {
    try {
      running.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
