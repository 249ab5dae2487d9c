package io.freshet.testbed.faults.outside;

import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import io.freshet.testbed.sources.SqlClient;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The database and the broker that the connectors read. Writes wait out a server's restart. */
public final class SourceServers implements AutoCloseable {
  public static final String DATABASE_SOURCE = "database";
  public static final String BROKER_SOURCE = "broker";
  public static final int PARTITIONS = 3;
  private static final String RANKS = "{table: ranks, group: table}";
  private static final String TOPIC = "events";

  public final PostgresServer postgres = PostgresServer.start("max_connections=300");
  public final KafkaBroker kafka = new KafkaBroker();

  private final SqlClient sql = new SqlClient(postgres);
  public final ListingTable listings = new ListingTable(postgres, sql);
  public final FamilyTables families = new FamilyTables(postgres, sql);
  private final KafkaProducer<String, String> producer;

  public SourceServers() throws IOException {
    postgres.execute(
        PostgresServer.DATABASE,
        """
        create table ranks (id text primary key, rank bigint, body text);
        alter table ranks alter body set storage external;
        """);
    kafka.createTopic(TOPIC, PARTITIONS);
    producer = kafka.producer();
  }

  String configuration(Workload workload) {
    return """
    sources:
      %s:
        type: postgres
        url: "%s"
        tables: [%s]
      %s: {type: kafka, brokers: "%s", topic: %s, group: topic}
    """
        .formatted(
            DATABASE_SOURCE,
            postgres.url(PostgresServer.DATABASE),
            switch (workload) {
              case SWEEPS -> ListingTable.MAPPING;
              case CHILDREN -> RANKS + ", " + FamilyTables.MAPPING;
              case USUAL, CORRECTIONS, SIGHT -> RANKS;
            },
            BROKER_SOURCE,
            kafka.address(),
            TOPIC);
  }

  /** An update leaves the body alone, so the change log omits a large one. */
  public void commit(Change change) {
    String id = change.item().toString();
    if (change.version() == Group.EMPTIED) {
      sql.query("delete from ranks where id = ? returning 1", id);
    } else {
      sql.query(
          """
          insert into ranks values (?, ?::bigint, ?)
          on conflict (id) do update set rank = excluded.rank where ranks.rank < excluded.rank
          returning 1
          """,
          id,
          Long.toString(change.version()),
          Group.body(change.item()));
    }
  }

  public void renameColumn(String from, String to) {
    postgres.execute(
        PostgresServer.DATABASE, "alter table ranks rename %s to %s".formatted(from, to));
  }

  public void publish(String event, int partition) {
    try {
      producer.send(new ProducerRecord<>(TOPIC, partition, null, event)).get();
    } catch (ExecutionException | InterruptedException e) {
      throw new CommandException("Kafka did not take an event: " + e.getMessage());
    }
  }

  /** Cuts off the slots' readers and drops the slots. It fails if a reader is back too soon. */
  public boolean dropSlots() {
    try {
      sql.tryQuery("select pg_terminate_backend(active_pid, 5000) from pg_replication_slots");
      return !sql.tryQuery(
              "select slot_name, pg_drop_replication_slot(slot_name) from pg_replication_slots")
          .isEmpty();
    } catch (SQLException inUse) {
      return false;
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    sql.close();
    kafka.close();
    postgres.close();
  }
}
