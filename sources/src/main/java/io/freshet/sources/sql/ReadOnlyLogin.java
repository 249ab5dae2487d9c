package io.freshet.sources.sql;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.Secrets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.Driver;

/**
 * A Debezium source's {@code database}: a login to PostgreSQL, MySQL or MariaDB, whose sessions
 * change nothing. It holds secrets, so it has no text form.
 */
public final class ReadOnlyLogin {
  private static final Pattern SCHEME = Pattern.compile("postgres(ql)?|mysql|mariadb");
  private static final String SHAPE =
      "expected postgresql://host:port/database, or the same with mysql or mariadb";
  private static final Duration LONGEST_LOGIN = Duration.ofSeconds(10);

  /** So that the server's own timeout, which names its cause, usually comes first. */
  private static final Duration GRACE = Duration.ofMillis(250);

  private final Address address;
  private final List<String> sameDatabase;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public ReadOnlyLogin(Setting block) {
    block.allowOnly(
        "url",
        "user",
        "password",
        "same_database",
        "compare_hiding_seconds",
        "compare_all_seconds");
    address = new Address(block.get("url"), block, SCHEME, SHAPE);
    Setting same = block.get("same_database");
    sameDatabase = same.isGiven() ? same.values().stream().map(Setting::text).toList() : List.of();
  }

  /** The part of the URL that names its servers, with commas between them. */
  public String servers(Secrets secrets) {
    String place = address.expand(secrets).place();
    return place.substring(0, place.indexOf('/'));
  }

  /** The addresses of which the operator has stated that they lead to one database. */
  public List<String> sameDatabase() {
    return sameDatabase;
  }

  /**
   * Opens a session that is in UTC, reads committed rows, and refuses to write. {@link Dialect#of}
   * tells its kind, and {@link Database#query} works on every kind.
   *
   * @param patience the longest that a query may take
   * @throws InvalidInputException if a secret is missing, or gives a URL of another shape
   */
  public Connection connect(Secrets secrets, Duration patience) throws SQLException {
    Address.Expanded server = address.expand(secrets);
    boolean isPostgres = server.scheme().startsWith("postgres");
    Connection connection =
        isPostgres
            ? new Database(address).connect(secrets, patience)
            : connectToMySql(server, secrets, patience);
    try (Statement statement = connection.createStatement()) {
      if (isPostgres) {
        statement.execute("set default_transaction_read_only = on");
      } else {
        statement.execute("set session transaction isolation level read committed, read only");
        // No result may depend on the server's defaults, such as whether a backslash escapes.
        statement.execute(
            "set time_zone = '+00:00', sql_mode = '', sql_select_limit = default, "
                + (Dialect.of(connection) == Dialect.MARIADB
                    ? "max_statement_time = " + Math.ceilDiv(patience.toMillis(), 1000)
                    : "max_execution_time = " + patience.toMillis()));
      }
    } catch (SQLException e) {
      Database.abort(connection);
      throw e;
    }
    return connection;
  }

  private static Connection connectToMySql(
      Address.Expanded server, Secrets secrets, Duration patience) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("connectTimeout", Long.toString(LONGEST_LOGIN.toMillis()));
    properties.setProperty("connectionAttributes", "program_name:freshet");
    // Without TLS, MySQL's usual way to log in needs the server's key.
    properties.setProperty("allowPublicKeyRetrieval", "true");
    properties.putAll(server.properties());
    properties.stringPropertyNames().stream()
        .filter(key -> key.endsWith("Password"))
        .forEach(key -> secrets.hide(properties.getProperty(key)));
    properties.setProperty(
        "socketTimeout", Long.toString(patience.isZero() ? 0 : patience.plus(GRACE).toMillis()));
    // A server must not be able to ask for this node's files.
    properties.setProperty("allowLocalInfile", "false");
    return Driver.connect(Configuration.parse("jdbc:mariadb://" + server.place(), properties));
  }
}
