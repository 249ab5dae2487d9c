package io.freshet.sources.kafka;

import com.google.common.collect.Maps;
import io.freshet.model.config.Setting;
import io.freshet.sources.capture.SourceTables;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What lies behind a Debezium source's topics, as far as the source is allowed to look. */
public final class Upstream {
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
    for (String key : List.of("database", "unchecked")) {
      if (block.get(key).isGiven()
          && !block.json().path("format").asString("").equals("debezium")) {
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
