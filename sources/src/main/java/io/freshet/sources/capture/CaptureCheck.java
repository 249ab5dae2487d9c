package io.freshet.sources.capture;

import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds what lies behind a source's topics against the lists.
 *
 * @param listed the source's {@code tables}
 * @param ownerTopics the topics that fill the owner group, if the source fills another
 * @param isWaived whether the source says {@code unchecked: true}
 */
public record CaptureCheck(
    UsedColumns columns, List<String> listed, List<String> ownerTopics, boolean isWaived) {

  /**
   * What the connectors' settings show by themselves. It does not depend on the database, so that
   * an outage of that changes no finding.
   *
   * @param writers by topic, the connectors that write it
   */
  public List<Objection> ofConnectors(Map<String, List<ConnectorSettings>> writers) {
    Set<Objection> found = new LinkedHashSet<>();
    writers.forEach((topic, all) -> {
      for (ConnectorSettings writer : streamingAmong(all)) {
        found.addAll(LossySettings.in(writer));
        TableSettings settings = new TableSettings(writer);
        List<TableName> named = writer.tablesNamedFor(topic);
        named.forEach(table -> found.addAll(settings.of(table, columns)));
        if (named.isEmpty()) {
          found.addAll(settings.ofUnknownTable(topic));
        }
        if (writer.sendsNothingTo(topic)) {
          found.add(noLongerSent(writer, topic));
        }
        found.addAll(ListedSettings.outside(writer));
      }
    });
    return List.copyOf(found);
  }

  /** One that only copies rows loses nothing beside one that streams. */
  private static List<ConnectorSettings> streamingAmong(List<ConnectorSettings> writers) {
    List<ConnectorSettings> streaming =
        writers.stream().filter(ConnectorSettings::streams).toList();
    return streaming.isEmpty() ? writers : streaming;
  }

  private static Objection noLongerSent(ConnectorSettings writer, String topic) {
    return Objection.loss(
        writer.subject() + " no longer sends a table's changes to " + topic,
        "correct its table.include.list, its other lists, its topic.prefix or its routers");
  }

  /** What only the database shows. */
  public List<Objection> ofDatabase(
      Connection connection, SameDatabase login, Map<String, List<ConnectorSettings>> writers)
      throws SQLException {
    Set<Objection> found = new LinkedHashSet<>();
    for (var topic : SourceTables.find(connection, writers, listed).entrySet()) {
      List<ConnectorSettings> its = streamingAmong(writers.getOrDefault(topic.getKey(), List.of()));
      List<Objection> ofLogin = ofLogin(connection, login, topic.getKey(), its);
      found.addAll(ofLogin);
      if (ofLogin.isEmpty() && topic.getValue().isEmpty()) {
        found.add(
            Objection.unseen(
                "the login sees no table whose changes go to " + topic.getKey(),
                "create it, let the login select from it, or name it under `tables`"));
      }
      for (TableName table : ofLogin.isEmpty() ? topic.getValue() : List.<TableName>of()) {
        found.addAll(ofTable(connection, table, topic.getKey(), its));
      }
    }
    ofConnectors(writers).forEach(found::remove);
    return List.copyOf(found);
  }

  private List<Objection> ofLogin(
      Connection connection, SameDatabase login, String topic, List<ConnectorSettings> writers)
      throws SQLException {
    boolean isPostgres = Dialect.of(connection) == Dialect.POSTGRESQL;
    long databases =
        writers.stream()
            .map(it ->
                List.of(
                    it.get("database.hostname", ""),
                    it.get("database.port", ""),
                    it.get("database.dbname", "")))
            .distinct()
            .count();
    if (databases > 1) {
      return List.of(
          Objection.unlisted(
              "connectors of several databases write " + topic + ", and the login is to only one",
              "give each database its own topic and source, or stop a connector that is not needed"));
    }
    for (ConnectorSettings writer : writers) {
      if (!ListedSettings.CONNECTORS.contains(writer.kind())
          || isPostgres != writer.kind().equals(ListedSettings.POSTGRESQL)) {
        return List.of(
            Objection.unlisted(
                writer.subject() + " reads another kind of database than the login is to",
                "correct the url under database"));
      }
    }
    return writers.isEmpty() ? List.of() : login.objectionTo(writers.getFirst()).stream().toList();
  }

  private Set<Objection> ofTable(
      Connection connection, TableName table, String topic, List<ConnectorSettings> writers)
      throws SQLException {
    Set<Objection> found = new LinkedHashSet<>();
    List<ConnectorSettings> reading = writers.stream().filter(it -> it.reads(table)).toList();
    reading.forEach(writer -> found.addAll(new TableSettings(writer).of(table, columns)));
    if (!writers.isEmpty() && reading.stream().noneMatch(it -> it.sends(table, topic))) {
      ConnectorSettings writer = writers.getFirst();
      found.add(noLongerSent(writer, topic).inDoubtIf(!new TableSettings(writer).areRoutesKnown()));
    }
    Dialect dialect = Dialect.of(connection);
    found.addAll(
        dialect == Dialect.POSTGRESQL
            ? new PostgresTables(connection, columns).of(table, topic, reading)
            : new MySqlTables(connection, this).of(table, reading));
    try {
      var _ = Database.column(connection, "select 1 from " + table.quoted(dialect) + " limit 0");
    } catch (SQLException e) {
      if (!Database.isRefusal(e)) {
        throw e;
      }
      found.add(
          Objection.unlisted(
              "the login cannot read all rows of "
                  + table
                  + ": "
                  + String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
              "grant it SELECT on the table and, if that has row security, BYPASSRLS"));
    }
    return found;
  }

  /** Whether the table's rows are the items themselves. */
  boolean fillsOwner(TableName table) {
    return ownerTopics.stream().anyMatch(topic -> topic.endsWith("." + table));
  }
}
