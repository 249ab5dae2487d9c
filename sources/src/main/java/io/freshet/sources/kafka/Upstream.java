package io.freshet.sources.kafka;

import com.google.common.collect.Maps;
import io.freshet.model.config.Setting;
import io.freshet.sources.capture.SourceTables;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What lies behind a Debezium source's topics, as far as the source is allowed to look. */
public final class Upstream {
  private static final String BOTH =
      "connect: {url: \"http://connect:8083\"} for Kafka Connect, and database: {url: ..., user: ..., password: ...} for a read-only login";

  private final Setting block;
  private final boolean isDebezium;
  private final List<String> topics;
  private final List<String> tables;
  private final @Nullable ConnectCheck connect;
  private final @Nullable ReadOnlyLogin login;
  private final boolean isWaived;

  /**
   * @param block the source's entry
   */
  Upstream(
      Setting block, List<String> topics, List<String> tables, @Nullable ConnectCheck connect) {
    this.block = block;
    isDebezium = block.json().path("format").asString("").equals("debezium");
    for (String key : List.of("database", "unchecked")) {
      if (block.get(key).isGiven() && !isDebezium) {
        throw block.get(key).error("needs format: debezium");
      }
    }
    this.topics = topics;
    this.tables = tables;
    this.connect = connect;
    login = block.get("database").isGiven() ? new ReadOnlyLogin(block.get("database")) : null;
    isWaived = block.get("unchecked").flagOr(false);
  }

  /** The source's {@code database}; null if it has none. */
  public @Nullable ReadOnlyLogin login() {
    return login;
  }

  /** Whether the source says {@code unchecked: true}. */
  public boolean isWaived() {
    return isWaived;
  }

  /** What status says for as long as the source is taken on trust. */
  Optional<Problem> unchecked() {
    if (isWaived) {
      return Optional.of(
          new Problem(
              login == null
                  ? "it says `unchecked: true`, so a change that Debezium does not send goes unnoticed"
                  : "it says `unchecked: true`, so it may have settings or tables that are not known to give right answers",
              "to have it checked, remove that line, and give it `connect` and `database`"));
    }
    return isAccountedFor()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                connect == null
                    ? "Debezium's settings are unchecked. It loses changes unless its connector has "
                        + DebeziumSettings.needed()
                    : "its topics are not compared with the database, so a change that Debezium does not send goes unnoticed",
                "give the source "
                    + BOTH
                    + ". To trust the topics instead, give it `unchecked: true`"));
  }

  private boolean isAccountedFor() {
    return !isDebezium || isWaived || (connect != null && login != null);
  }

  /** A source that is in force without a check or a waiver goes on, with the topics that it has. */
  void requireCheckedAfter(@Nullable Upstream earlier) {
    boolean goesOn =
        earlier != null && !earlier.isAccountedFor() && earlier.topics.containsAll(topics);
    if (!isAccountedFor() && !goesOn) {
      throw block.error(
          "Debezium can leave changes out of a topic without a trace, so a new source needs "
              + BOTH
              + ". To trust the topics without them, give the source `unchecked: true`");
    }
  }

  /**
   * By topic, its tables, as {@link SourceTables#find} gives them.
   *
   * @param connection one of {@link #login}
   * @throws IOException if the source has {@code connect}, and that does not answer
   */
  public Map<String, List<TableName>> tables(Connection connection, Secrets secrets)
      throws SQLException, IOException {
    return SourceTables.find(
        connection,
        connect == null ? Maps.toMap(topics, _ -> List.of()) : connect.settingsOf(secrets, topics),
        tables);
  }
}
