package io.freshet.sources.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.Secrets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.util.PSQLState;

/** A PostgreSQL database, and how to log in to it. It holds secrets, so it has no text form. */
public final class Database {
  private static final Pattern SCHEME = Pattern.compile("postgres(ql)?");
  private static final String SHAPE = "expected postgresql://host:port/database";
  private static final Duration LONGEST_CONNECT = Duration.ofSeconds(3);
  private static final Duration LONGEST_LOGIN = Duration.ofSeconds(10);

  /** So that the server's own timeout, which names its cause, usually comes first. */
  private static final Duration GRACE = Duration.ofMillis(250);

  /**
   * No result may depend on the defaults of the server, the role or the node. Under a stricter
   * isolation a rewritten table looks empty, and under row security a filtered one, where an empty
   * result is taken as proof of absence. The server does not notice a closed socket while a query
   * waits, so it must end the query itself. Compiling a query would take longer than running it.
   */
  @SuppressWarnings("InlineFormatString")
  private static final String PINNED =
      """
      select set_config(name, value, %s) from (values ('TimeZone', 'UTC'),
          ('extra_float_digits', '1'), ('bytea_output', 'hex'), ('IntervalStyle', 'postgres'),
          ('default_transaction_isolation', 'read committed'), ('row_security', 'off'),
          ('statement_timeout', '%s'), ('lock_timeout', '0'), ('idle_session_timeout', '0'),
          ('transaction_timeout', '0'), ('jit', 'off')) pinned(name, value)
      where current_setting(name, true) is not null
      """;

  /** Reads the row that a result set stands on. */
  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Address address;

  /**
   * @param block may hold {@code user} and {@code password}
   */
  public Database(Setting url, Setting block) {
    this(new Address(url, block, SCHEME, SHAPE));
  }

  Database(Address address) {
    this.address = address;
  }

  /**
   * @param patience the longest that a query may take
   */
  public Connection connect(Secrets secrets, Duration patience) throws SQLException {
    return connect(secrets, patience, Map.of(), true);
  }

  /**
   * Opens a connection for {@link #queryShared}. It leaves nothing in its session, which behind a
   * pooler is other clients' as well: no setting, and no statement under a name that they use too.
   *
   * @param resultBytes a larger result fails with {@link #isTooLarge}, and ruins the connection
   */
  public Connection connectShared(Secrets secrets, Duration patience, long resultBytes)
      throws SQLException {
    return connect(
        secrets,
        patience,
        Map.of(
            "maxResultBuffer", Long.toString(resultBytes),
            "prepareThreshold", "0",
            "preferQueryMode", "extended"),
        false);
  }

  /**
   * As {@link #query}, with the settings of any other connection, which end with it. In the
   * extended protocol the statements of one request are one transaction, and no pooler parts or
   * refuses them.
   */
  public static <T> List<T> queryShared(
      Connection connection,
      Duration patience,
      String sql,
      RowReader<T> reader,
      String... parameters)
      throws SQLException {
    String request =
        "set transaction_isolation = 'read committed'; " + pinned(patience, true) + "; " + sql;
    try (PreparedStatement statement = prepare(connection, request, parameters)) {
      statement.execute();
      statement.getMoreResults(); // The settings' rows come before the query's.
      if (!statement.getMoreResults()) {
        throw new SQLException("the query gave no result");
      }
      List<T> rows = rowsOf(statement.getResultSet(), reader);
      if (statement.getMoreResults() || statement.getUpdateCount() >= 0) {
        throw new SQLException("the query must be one statement");
      }
      return rows;
    }
  }

  private static String pinned(Duration patience, boolean forOneTransaction) {
    return String.format(Locale.ROOT, PINNED, forOneTransaction, patience.toMillis());
  }

  /** Opens a connection that speaks the replication protocol. Its commands may take any time. */
  public Connection connectForReplication(Secrets secrets) throws SQLException {
    return connect(
        secrets,
        Duration.ZERO,
        Map.of(
            "replication", "database", "preferQueryMode", "simple", "allowEncodingChanges", "true"),
        true);
  }

  private Connection connect(
      Secrets secrets, Duration patience, Map<String, String> needed, boolean ownsSession)
      throws SQLException {
    Address.Expanded server = address.expand(secrets);
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "freshet");
    properties.setProperty("tcpKeepAlive", "true");
    // A silent server must leave time for the others that the URL lists.
    Duration each = patience.isZero() ? LONGEST_LOGIN : Comparators.min(patience, LONGEST_LOGIN);
    int servers = CharMatcher.is(',').countIn(server.place()) + 1;
    properties.setProperty("connectTimeout", seconds(Comparators.min(each, LONGEST_CONNECT)));
    properties.setProperty("socketFactory", SocketsWithOwnTimeout.class.getName());
    properties.setProperty("socketTimeout", seconds(each));
    properties.setProperty("loginTimeout", seconds(each.multipliedBy(servers)));
    properties.putAll(server.properties());
    properties.setProperty("binaryTransfer", "false");
    properties.setProperty("assumeMinServerVersion", "10");
    properties.putAll(needed);
    Connection connection =
        requireNonNull(new Driver().connect("jdbc:postgresql://" + server.place(), properties));
    try (Statement statement = connection.createStatement()) {
      if (ownsSession) {
        statement.execute(pinned(patience, false));
      }
      connection.setNetworkTimeout(
          Runnable::run, patience.isZero() ? 0 : Math.toIntExact(patience.plus(GRACE).toMillis()));
    } catch (SQLException e) {
      abort(connection);
      throw e;
    }
    return connection;
  }

  private static String seconds(Duration duration) {
    return Long.toString(Math.ceilDiv(duration.toMillis(), 1000));
  }

  /** Runs a query. The server reads each parameter's text as the type that its place needs. */
  public static <T> List<T> query(
      Connection connection, String sql, RowReader<T> reader, String... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepare(connection, sql, parameters)) {
      return rowsOf(statement.executeQuery(), reader);
    }
  }

  private static PreparedStatement prepare(Connection connection, String sql, String... parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    int type = Dialect.of(connection) == Dialect.POSTGRESQL ? Types.OTHER : Types.VARCHAR;
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i], type);
    }
    return statement;
  }

  private static <T> List<T> rowsOf(ResultSet results, RowReader<T> reader) throws SQLException {
    List<T> rows = new ArrayList<>();
    while (results.next()) {
      rows.add(reader.read(results));
    }
    return rows;
  }

  /** Runs a query for the text of its first column. */
  public static List<String> column(Connection connection, String sql, String... parameters)
      throws SQLException {
    return query(connection, sql, row -> row.getString(1), parameters);
  }

  /** Whether the server refused a value, as when an id does not fit its column's type. */
  public static boolean isBadValue(SQLException failure) {
    return failure.getSQLState() != null && failure.getSQLState().startsWith("22");
  }

  /** Whether the server refused a login, or what it asked for, as it would again. */
  public static boolean isRefusal(SQLException failure) {
    return failure.getSQLState() != null && failure.getSQLState().matches("(28|3D|42).*");
  }

  /** Whether a result had more bytes than its connection allows. */
  public static boolean isTooLarge(SQLException failure) {
    return PSQLState.COMMUNICATION_ERROR.getState().equals(failure.getSQLState());
  }

  /** Closes a connection from any thread, even while another is blocked on it. */
  public static void abort(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("the driver refuses only a null executor", e);
    }
  }
}
