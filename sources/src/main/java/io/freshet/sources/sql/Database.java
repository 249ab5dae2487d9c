package io.freshet.sources.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.Secrets;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.util.PSQLState;

/** A PostgreSQL database, and how to log in to it. It holds secrets, so it has no text form. */
public final class Database {
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
              + "(?<place>[^/?@]+/[^/?@]+)(?:\\?(?<options>.*))?");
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

  private final String url;
  private final Map<String, String> login = new HashMap<>();

  /**
   * @param block may hold {@code user} and {@code password}
   */
  public Database(Setting url, Setting block) {
    this.url = url.text();
    if (!Secrets.startsWithReference(this.url)
        && !URL.matcher(Secrets.withStandIns(this.url)).matches()) {
      throw url.error(SHAPE);
    }
    for (String key : List.of("user", "password")) {
      if (block.get(key).isGiven()) {
        login.put(key, block.get(key).text());
      }
    }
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

  // The driver logs a URL that it cannot parse, so it gets one that holds no secret.
  private Connection connect(
      Secrets secrets, Duration patience, Map<String, String> needed, boolean ownsSession)
      throws SQLException {
    Matcher parts = URL.matcher(secrets.expand(url));
    if (!parts.matches()) {
      throw new InvalidInputException("the url: " + SHAPE);
    }
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "freshet");
    properties.setProperty("tcpKeepAlive", "true");
    // A silent server must leave time for the others that the URL lists.
    Duration each = patience.isZero() ? LONGEST_LOGIN : Comparators.min(patience, LONGEST_LOGIN);
    int servers = CharMatcher.is(',').countIn(parts.group("place")) + 1;
    properties.setProperty("connectTimeout", seconds(Comparators.min(each, LONGEST_CONNECT)));
    properties.setProperty("socketFactory", SocketsWithOwnTimeout.class.getName());
    properties.setProperty("socketTimeout", seconds(each));
    properties.setProperty("loginTimeout", seconds(each.multipliedBy(servers)));
    for (String key : List.of("user", "password")) {
      if (parts.group(key) != null) {
        properties.setProperty(key, unescape(parts.group(key)));
      }
    }
    if (parts.group("options") != null) {
      for (String option : parts.group("options").split("&")) {
        String[] pair = option.split("=", 2);
        properties.setProperty(pair[0], pair.length == 2 ? unescape(pair[1]) : "");
      }
    }
    login.forEach((key, value) -> properties.setProperty(key, secrets.expand(value)));
    secrets.hide(properties.getProperty("password", ""));
    secrets.hide(properties.getProperty("sslpassword", ""));
    properties.setProperty("binaryTransfer", "false");
    properties.setProperty("assumeMinServerVersion", "10");
    properties.putAll(needed);
    Connection connection =
        requireNonNull(
            new Driver().connect("jdbc:postgresql://" + parts.group("place"), properties));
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

  private static String unescape(String part) {
    if (Pattern.compile("%(?!\\p{XDigit}{2})").matcher(part).find()) {
      throw new InvalidInputException("the url has a % that starts no escape; write it as %25");
    }
    return URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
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
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i], Types.OTHER);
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
