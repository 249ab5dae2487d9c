package io.freshet.sources.compare;

import io.freshet.model.Change;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.stream.Reading;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A source's topics, as a comparison sees them. One thread uses each instance. */
public interface Feed extends AutoCloseable {
  /**
   * A table whose rows a topic should hold.
   *
   * @param keyColumns those of the key of the topic's newest event; empty if there is none
   */
  record Captured(
      String topic,
      TableName table,
      ConnectorSettings connector,
      boolean hasSchemas,
      boolean hasKeySchemas,
      List<String> keyColumns) {}

  /** A row as Debezium spells it, with the columns of its record's key apart. */
  record Spelled(ObjectNode row, ObjectNode key) {}

  /**
   * Which columns the source's paths name. A field that no column fills is left out.
   *
   * @param others those of the id, the version, the life and the flags. A table may lack some
   */
  record Columns(String id, Map<Integer, String> byField, Set<String> others) {}

  /**
   * How far the stream has come.
   *
   * @param newest the {@code source} block of the newest event of each partition that has one
   * @param changedUpTo the database's time up to which every partition shows changes; 0 if one
   *     shows none
   * @param committed the offset of each connector; a missing node if it has committed none
   */
  record Reached(List<JsonNode> newest, long changedUpTo, List<JsonNode> committed) {}

  Columns columns();

  /** It fails if a topic's table is not found. */
  List<Captured> tables(Connection connection)
      throws SQLException, IOException, InterruptedException;

  /**
   * Reads rows as it reads events, and gives one reading for each. Any thread may call it.
   *
   * @param schemas by column, as Kafka Connect writes them
   */
  List<Reading> read(
      Captured table, Dialect dialect, Map<String, JsonNode> schemas, List<Spelled> rows)
      throws InterruptedException;

  Reached reached() throws IOException, InterruptedException;

  /**
   * A number that rises whenever the connectors write a change of any table.
   *
   * @throws IOException also if one of them does not run
   */
  long written() throws IOException;

  /** Returns once staging has all that the topics hold now. */
  void awaitStaged() throws InterruptedException;

  /** Whether the event at this place may be the source's, and not another's of the same group. */
  Predicate<Change.Place> ownPlaces();

  @Override
  void close();
}
