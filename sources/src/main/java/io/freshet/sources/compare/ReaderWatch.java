package io.freshet.sources.compare;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;

/**
 * Asks the database whether Debezium is connected to it. Kafka Connect shows a task as running
 * while that tries to connect again, which it does for ever by default.
 */
public final class ReaderWatch {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The connectors are listed again after so many looks, and the login is renewed. */
  private static final int LOOKS_A_LISTING = 20;

  /** A connector that seems absent may have been given another slot or user. */
  private static final int LOOKS_IN_TROUBLE = 3;

  /** Gives the connectors that write a source's topics. */
  public interface Writers {
    Collection<ConnectorSettings> list() throws IOException;
  }

  private final ReadOnlyLogin login;
  private final Secrets secrets;
  private final Writers writers;
  private volatile Optional<String> trouble = Optional.empty();

  public ReaderWatch(ReadOnlyLogin login, Secrets secrets, Writers writers) {
    this.login = login;
    this.secrets = secrets;
    this.writers = writers;
  }

  /** Says which connector is known not to read its database, if any. */
  public Optional<String> trouble() {
    return trouble;
  }

  /** Runs until it is interrupted. */
  public void run() throws InterruptedException {
    while (true) {
      try {
        watch(writers.list());
      } catch (SQLException | IOException | InvalidInputException _) {
        // Other watches report a login or a Kafka Connect that fails.
        trouble = Optional.empty();
        Thread.sleep(PERIOD.multipliedBy(3));
      }
    }
  }

  private void watch(Collection<ConnectorSettings> connectors)
      throws SQLException, InterruptedException {
    try (Connection connection = login.connect(secrets, PATIENCE)) {
      Server server = new Server(connection, Dialect.of(connection));
      for (int look = 0;
          look < (trouble.isPresent() ? LOOKS_IN_TROUBLE : LOOKS_A_LISTING);
          look++) {
        trouble = absentAmong(connectors, server);
        Thread.sleep(PERIOD);
      }
    }
  }

  private static Optional<String> absentAmong(
      Collection<ConnectorSettings> connectors, Server server) throws SQLException {
    for (ConnectorSettings connector : connectors) {
      if (connector.streams() && server.lacksReader(connector)) {
        return Optional.of(
            "Debezium's connector %s does not read the database's log, so no change arrives; unless it is taking a snapshot, see in Kafka Connect's log why it cannot connect"
                .formatted(Names.quote(connector.name())));
      }
    }
    return Optional.empty();
  }
}
