package io.freshet.testbed.sources;

import static java.util.Objects.requireNonNull;

import com.sun.security.auth.module.UnixSystem;
import io.freshet.cli.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** A PostgreSQL server of the machine's own installation, set up for logical replication. */
public final class PostgresServer implements AutoCloseable {
  public static final String DATABASE = "postgres";
  static final String LOOPBACK = "127.0.0.1";
  private static final String USER = "quillmarket";

  /** The server refuses to run as root. */
  private static final String UNPRIVILEGED = "nobody";

  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  private final ServerProcess process = new ServerProcess("postgres");
  private final Path programs = findPrograms();
  private final int port = ServerProcess.freePort();
  private final String host;
  private final String password;
  private final List<String> settings;

  private PostgresServer(String host, String password, List<String> settings) throws IOException {
    this.host = host;
    this.password = password;
    this.settings = settings;
    if (IS_ROOT) {
      Files.setOwner(
          process.folder,
          process
              .folder
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED));
    }
  }

  /**
   * @param settings each as {@code name=value}
   */
  public static PostgresServer start(String... settings) throws IOException {
    return startOn(LOOPBACK, settings);
  }

  /** A server that also listens at this host, which its URLs then name. */
  static PostgresServer startOn(String host, String... settings) throws IOException {
    PostgresServer server =
        new PostgresServer(host, UUID.randomUUID().toString(), List.of(settings));
    Files.writeString(server.process.folder.resolve("password"), server.password);
    server.process.run(
        server.command(
            "initdb",
            "-D",
            "data",
            "-U",
            USER,
            "--pwfile=password",
            "--auth=scram-sha-256",
            "--encoding=UTF8",
            "--no-locale",
            "--no-sync"));
    Files.writeString(
        server.process.folder.resolve("data/pg_hba.conf"),
        "host all all all scram-sha-256\nhost replication all all scram-sha-256\n",
        StandardOpenOption.APPEND);
    server.restart();
    return server;
  }

  /** Starts a streaming replica that applies each commit so long after the primary made it. */
  public PostgresServer startReplica(Duration delay) throws IOException {
    PostgresServer replica =
        new PostgresServer(
            host,
            password,
            Stream.concat(
                    settings.stream(), Stream.of("recovery_min_apply_delay=" + delay.toMillis()))
                .toList());
    replica.process.run(
        replica.command(
            "pg_basebackup",
            "-D",
            "data",
            "-d",
            url(DATABASE),
            "--write-recovery-conf",
            "--checkpoint=fast",
            "--no-sync"));
    replica.restart();
    return replica;
  }

  /** With the user and the password. */
  public String url(String database) {
    return url(USER, database);
  }

  /** For another role that has the same password. */
  public String url(String role, String database) {
    return "postgresql://%s:%s@%s:%d/%s".formatted(role, password, host, port, database);
  }

  public String password() {
    return password;
  }

  public Path program(String name) {
    return programs.resolve(name);
  }

  public Path log() {
    return process.log();
  }

  public Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + database, USER, password);
  }

  public void execute(String database, String sql) {
    try (Connection connection = connect(database);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new CommandException("PostgreSQL refused a statement: " + e.getMessage());
    }
  }

  public void kill() {
    process.kill();
  }

  /** Copies the data of a server that is not running, as a snapshot of its disk would. */
  public void snapshotDisk() throws IOException {
    process.run(new ProcessBuilder("cp", "-a", "data", "snapshot"));
  }

  /** Puts that copy back in place, while the server is not running. */
  public void restoreDisk() throws IOException {
    process.run(new ProcessBuilder("mv", "data", "undone"));
    process.run(new ProcessBuilder("mv", "snapshot", "data"));
  }

  /** Makes a standby that gets nothing which is committed from now on. */
  public void copyToStandby() throws IOException {
    process.run(
        command(
            "pg_basebackup",
            "-D",
            "standby",
            "-d",
            url(DATABASE),
            "--checkpoint=fast",
            "--no-sync"));
    Files.createFile(process.folder.resolve("standby/standby.signal"));
  }

  /**
   * Kills the server, and promotes that standby at its address: on a new timeline, with no slot.
   */
  public void failOver() throws IOException {
    kill();
    process.run(new ProcessBuilder("mv", "data", "failed-" + UUID.randomUUID()));
    process.run(new ProcessBuilder("mv", "standby", "data"));
    restart();
    execute(DATABASE, "select pg_promote()");
  }

  /** Starts the server on the data it has, after a kill. */
  public void restart() throws IOException {
    ProcessBuilder command = command("postgres", "-D", "data", "-p", Integer.toString(port));
    Stream.concat(
            Stream.of(
                "listen_addresses=" + (host.equals(LOOPBACK) ? host : LOOPBACK + "," + host),
                "unix_socket_directories=",
                "dynamic_shared_memory_type=mmap",
                "wal_level=logical",
                "max_replication_slots=50",
                "max_wal_senders=20",
                "log_line_prefix=%n %u "),
            settings.stream())
        .forEach(setting -> command.command().addAll(List.of("-c", setting)));
    process.start(command, this::answers);
  }

  private boolean answers() {
    try (Connection _ = connect(DATABASE)) {
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  private ProcessBuilder command(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + UNPRIVILEGED, "--regid=65534", "--clear-groups"));
    }
    command.add(program(program).toString());
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command);
  }

  /** The folder of the server's programs: on the PATH, or where Debian keeps them. */
  private static Path findPrograms() {
    File[] versions = new File("/usr/lib/postgresql").listFiles();
    return Stream.concat(
            Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(Path::of),
            Stream.ofNullable(versions)
                .flatMap(Stream::of)
                .sorted(Comparator.reverseOrder())
                .map(version -> version.toPath().resolve("bin")))
        .filter(folder -> Files.isExecutable(folder.resolve("initdb")))
        .map(PostgresServer::besideInitdb)
        .findFirst()
        .orElseThrow(() ->
            new CommandException(
                "PostgreSQL's server is not installed: there is no initdb on the PATH. Try"
                    + " 'apt-get install postgresql'"));
  }

  /** Only some of the programs may be linked from a folder on the PATH. */
  private static Path besideInitdb(Path folder) {
    try {
      return requireNonNull(folder.resolve("initdb").toRealPath().getParent());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
