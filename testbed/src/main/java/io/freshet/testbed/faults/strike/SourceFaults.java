package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.faults.outside.Outside;
import io.freshet.testbed.faults.outside.SourceServers;
import java.io.IOException;
import java.util.function.IntConsumer;

/** Faults of the connectors, and of the servers that they read. */
final class SourceFaults {
  private final Outside outside;
  private final Operator operator;
  private final Blows blows;
  private final Victims victims;

  SourceFaults(Outside outside, Operator operator, Blows blows, Victims victims) {
    this.outside = outside;
    this.operator = operator;
    this.blows = blows;
    this.victims = victims;
  }

  /** Strikes the node that reads PostgreSQL, and later the one that reads Kafka. */
  void strikeConnectors(IntConsumer strike) {
    strike.accept(victims.connector(SourceServers.DATABASE_SOURCE));
    blows.awaitHealth();
    blows.rest();
    strike.accept(victims.connector(SourceServers.BROKER_SOURCE));
  }

  void crashPostgres() throws IOException {
    blows.note("kill PostgreSQL");
    outside.servers().postgres.kill();
    blows.hold();
    blows.note("start PostgreSQL");
    outside.servers().postgres.restart();
  }

  void crashKafka() throws IOException {
    blows.note("kill Kafka");
    outside.servers().kafka.kill();
    blows.hold();
    blows.note("start Kafka");
    outside.servers().kafka.restart();
  }

  /** The column hides nothing, so searches must go on while its table is broken. */
  void renameColumn() {
    blows.note("rename a column");
    outside.servers().renameColumn("body", "renamed");
    operator.await(
        "status to name the missing column",
        () -> operator.status().path("problems").toString().contains("body"));
    blows.hold();
    operator.awaitASearch();
    blows.note("give the column its name back");
    outside.servers().renameColumn("renamed", "body");
  }

  /** The changes made until the connector has moved are in no log that it can read. */
  void loseSlot() {
    int victim = victims.connector(SourceServers.DATABASE_SOURCE);
    blows.kill(victim);
    operator.await("the slot to be dropped", outside.servers()::dropSlots);
    blows.note("drop the slot");
    blows.hold();
    blows.start(victim);
  }
}
