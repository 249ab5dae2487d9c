package io.freshet.sources.capture;

import static com.google.common.base.Strings.nullToEmpty;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.support.Secrets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Whether a login is known to reach the database that a connector reads. A copy can have the same
 * tables, server id, slot and positions in its log, so only addresses count. The login's must be
 * the connector's, or its server must be a replica of that, or the operator must have stated that
 * the two are one database. See journal/bugs/login-to-copy-of-mariadb-replaces-rows.md.
 */
public final class SameDatabase {
  private static final Set<String> LOOPBACK = Set.of("127.0.0.1", "::1");

  private final Connection connection;
  private final Dialect dialect;
  private final List<String> ofLogin;
  private final List<String> stated;

  /**
   * @param connection one of the login
   */
  public SameDatabase(ReadOnlyLogin login, Secrets secrets, Connection connection)
      throws SQLException {
    this.connection = connection;
    dialect = Dialect.of(connection);
    ofLogin = Splitter.on(',').splitToStream(login.servers(secrets)).map(this::plain).toList();
    stated = login.sameDatabase().stream().map(this::plain).toList();
  }

  /** Fails, with the remedy, unless the login reaches the database of each connector. */
  public void require(Collection<ConnectorSettings> connectors) throws SQLException {
    for (ConnectorSettings connector : connectors) {
      Optional<Objection> objection = objectionTo(connector);
      if (objection.isPresent()) {
        throw new UnavailableException(objection.get().what() + "; " + objection.get().fix());
      }
    }
  }

  Optional<Objection> objectionTo(ConnectorSettings connector) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      String own = Database.column(connection, "select current_database()").getFirst();
      String read = connector.get("database.dbname", own);
      if (!read.equals(own) && !read.contains("${")) {
        return Optional.of(
            Objection.unlisted(
                "%s reads the database %s, and the login is to %s"
                    .formatted(connector.subject(), read, own),
                "correct the url under database"));
      }
    }
    String read = addressOf(connector);
    if (ofLogin.stream().anyMatch(address -> isSame(address, read))
        || followed().stream().anyMatch(address -> isSame(address, read))) {
      return Optional.empty();
    }
    return Optional.of(
        Objection.unlisted(
            "%s reads %s, and the login is to %s, which is not known to be the same database"
                .formatted(connector.subject(), read, String.join(",", ofLogin)),
            "let the url under database name the server that Debezium reads. If both addresses lead to that server or to its replicas, and neither to a copy, add `same_database: [\"%s\", \"%s\"]` under database"
                .formatted(read, ofLogin.getFirst())));
  }

  private boolean isSame(String one, String other) {
    return one.equals(other) || (stated.contains(one) && stated.contains(other));
  }

  /** Connect shows a secret only as its reference, so the connector's name then stands for it. */
  private String addressOf(ConnectorSettings connector) {
    String address =
        address(connector.get("database.hostname", ""), connector.get("database.port", ""));
    return plain(address.contains("${") ? connector.name() : address);
  }

  /** The servers from which the login's own receives its log, as far as the login may see them. */
  private List<String> followed() throws SQLException {
    try {
      return switch (dialect) {
        case POSTGRESQL -> senders("select * from pg_stat_wal_receiver", "sender");
        case MYSQL -> senders("show replica status", "source");
        case MARIADB -> senders("show all slaves status", "master");
      };
    } catch (SQLException e) {
      if (!Database.isRefusal(e)) {
        throw e;
      }
      return List.of();
    }
  }

  private List<String> senders(String sql, String prefix) throws SQLException {
    return Database.query(
        connection,
        sql,
        row ->
            plain(
                address(
                    nullToEmpty(row.getString(prefix + "_host")),
                    nullToEmpty(row.getString(prefix + "_port")))));
  }

  private static String address(String host, String port) {
    String bracketed = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    return port.isEmpty() ? bracketed : bracketed + ":" + port;
  }

  /** One spelling for each address. No name is resolved, since copies may share a gateway. */
  private String plain(String address) {
    String text = Ascii.toLowerCase(address.strip());
    try {
      HostAndPort parsed = HostAndPort.fromString(text);
      return HostAndPort.fromParts(
              LOOPBACK.contains(parsed.getHost()) ? "localhost" : parsed.getHost(),
              parsed.getPortOrDefault(dialect == Dialect.POSTGRESQL ? 5432 : 3306))
          .toString();
    } catch (IllegalArgumentException _) {
      // A driver's own syntax is compared as it is written.
      return text;
    }
  }
}
