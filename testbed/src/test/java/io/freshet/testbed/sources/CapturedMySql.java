package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * MySQL or MariaDB, whichever the first {@code mysqld} on the PATH is, with Debezium's connector
 * for it.
 */
final class CapturedMySql implements CapturedDatabase {
  private static final String DATABASE = "shop";
  private static final String USER = "quillmarket";

  /** Servers and the connectors that pose as their replicas each need an id of their own. */
  private static final AtomicInteger SERVER_IDS = new AtomicInteger();

  private final ServerProcess process = new ServerProcess("mysql");
  private final int port = ServerProcess.freePort();
  private final String password = UUID.randomUUID().toString().replace("-", "");
  final boolean isMariaDb;

  CapturedMySql() throws IOException {
    this("OFF");
  }

  private CapturedMySql(String gtidMode) throws IOException {
    String server = find("mysqld");
    byte[] version =
        new ProcessBuilder(server, "--version").start().getInputStream().readAllBytes();
    isMariaDb = new String(version, UTF_8).contains("MariaDB");
    process.run(
        isMariaDb
            ? command(find("mariadb-install-db"), "--skip-test-db")
            : command(server, "--initialize"));
    Path setUp =
        Files.writeString(
            process.folder.resolve("set-up.sql"),
            """
            set sql_log_bin = 0;
            create database %s character set utf8mb4;
            create user %s identified by '%s';
            grant all on *.* to %2$s with grant option;
            """
                .formatted(DATABASE, USER, password));
    process.start(
        command(
            server,
            "--bind-address=127.0.0.1",
            "--port=" + port,
            "--socket=socket",
            "--loose-mysqlx=OFF",
            "--init-file=" + setUp,
            "--server-id=" + SERVER_IDS.incrementAndGet(),
            "--log-bin=binlog",
            "--binlog-format=ROW",
            "--log-slave-updates",
            "--loose-gtid-mode=" + gtidMode,
            "--loose-enforce-gtid-consistency=" + gtidMode,
            "--default-time-zone=+00:00"),
        this::answers);
  }

  /** MariaDB always has them. */
  static CapturedMySql withGtids() throws IOException {
    return new CapturedMySql("ON");
  }

  /** Returns once the replica has all that this server has. */
  CapturedMySql startReplica() throws IOException {
    CapturedMySql replica = withGtids();
    String follow =
        isMariaDb
            ? "change master to master_use_gtid = slave_pos"
            : "change replication source to source_auto_position = 1, get_source_public_key = 1";
    replica.execute(
        "%s, %s_host = '127.0.0.1', %2$s_port = %d, %2$s_user = '%s', %2$s_password = '%s'; start replica"
            .formatted(follow, isMariaDb ? "master" : "source", port, USER, password));
    execute("create table last_of_%d (id int primary key)".formatted(port));
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> replica.execute("select * from last_of_" + port));
    return replica;
  }

  @Override
  public CapturedDatabase promoteReplica() throws IOException {
    CapturedMySql replica = startReplica();
    close();
    replica.execute("stop replica");
    return replica;
  }

  @Override
  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:%s://127.0.0.1:%d/%s?allowMultiQueries=true"
            .formatted(isMariaDb ? "mariadb" : "mysql", port, DATABASE),
        USER,
        password);
  }

  @Override
  public String url() {
    return "mysql://%s:%s@127.0.0.1:%d/%s".formatted(USER, password, port, DATABASE);
  }

  @Override
  public String qualified(String table) {
    return DATABASE + "." + table;
  }

  @Override
  public Map<String, String> connectorSettings(String connector, KafkaBroker broker) {
    return Map.of(
        "connector.class",
        isMariaDb
            ? "io.debezium.connector.mariadb.MariaDbConnector"
            : "io.debezium.connector.mysql.MySqlConnector",
        "database.hostname",
        "127.0.0.1",
        "database.port",
        Integer.toString(port),
        "database.user",
        USER,
        "database.password",
        password,
        "database.server.id",
        Integer.toString(SERVER_IDS.incrementAndGet()),
        "schema.history.internal.kafka.bootstrap.servers",
        broker.address(),
        "schema.history.internal.kafka.topic",
        "history-" + connector);
  }

  private ProcessBuilder command(String program, String... options) {
    ProcessBuilder command =
        new ProcessBuilder(
            program,
            "--no-defaults",
            "--datadir=" + process.folder.resolve("data"),
            "--tmpdir=" + process.folder,
            "--user=" + System.getProperty("user.name"),
            "--skip-name-resolve");
    command.command().addAll(List.of(options));
    return command;
  }

  private boolean answers() {
    try (Connection _ = connect()) {
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  /** On the PATH, or where Debian keeps the server. */
  private static String find(String program) {
    return Stream.concat(
            Stream.of(System.getenv("PATH").split(File.pathSeparator)), Stream.of("/usr/sbin"))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException(program + " is not installed: run bin/test"))
        .toString();
  }

  /** What a script starts with to have its transactions compressed, if the server can. */
  String compressingTransactions() {
    return isMariaDb ? "" : "set session binlog_transaction_compression = on;";
  }

  @Override
  public void beginNextLogFile() {
    execute("flush binary logs");
  }

  @Override
  public void close() {
    process.close();
  }
}
