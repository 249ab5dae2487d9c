package io.freshet.sources.kafka.connect;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.sources.capture.CaptureCheck;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.capture.LossySettings;
import io.freshet.sources.capture.Objection;
import io.freshet.sources.capture.SameDatabase;
import io.freshet.sources.capture.SourceTables;
import io.freshet.sources.capture.UsedColumns;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What lies behind a Debezium source's topics, as far as the source is allowed to look. */
public final class Upstream {
  private static final String BOTH =
      "connect: {url: \"http://connect:8083\"} for Kafka Connect, and database: {url: ..., user: ..., password: ...} for a read-only login";

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final String name;
  private final Setting block;
  private final CaptureCheck list;
  private final boolean isDebezium;
  private final List<String> topics;
  private final @Nullable ConnectCheck connect;
  private final @Nullable ReadOnlyLogin login;
  private final boolean isWaived;

  /**
   * @param block the source's entry
   */
  public Upstream(
      String name,
      Setting block,
      List<String> topics,
      @Nullable ConnectCheck connect,
      CaptureCheck list) {
    this.name = name;
    this.list = list;
    this.block = block;
    isDebezium = block.json().path("format").asString("").equals("debezium");
    for (String key : List.of("database", "unchecked")) {
      if (block.get(key).isGiven() && !isDebezium) {
        throw block.get(key).error("needs format: debezium");
      }
    }
    this.topics = topics;
    this.connect = connect;
    login = block.get("database").isGiven() ? new ReadOnlyLogin(block.get("database")) : null;
    isWaived = list.isWaived();
  }

  /** What the lists need to know of a source. */
  public static CaptureCheck listFor(
      Setting block,
      List<String> tables,
      JsonMapping mapping,
      GroupSpec filled,
      Configuration all) {
    // Only an item's other groups end with the item's own row.
    List<String> ownerTopics =
        filled.id() == all.owner() || filled.link() != null
            ? List.of()
            : all.sourcesOf(requireNonNull(all.group(all.owner()))).stream()
                .flatMap(it -> Topics.namedIn(requireNonNull(all.sources().get(it))).stream())
                .toList();
    return new CaptureCheck(
        UsedColumns.of(mapping, !filled.many()),
        tables,
        ownerTopics,
        block.get("unchecked").flagOr(false));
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
  public Optional<Problem> unchecked() {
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
                        + LossySettings.needed()
                    : "its topics are not compared with the database, so a change that Debezium does not send goes unnoticed",
                "give the source "
                    + BOTH
                    + ". To trust the topics instead, give it `unchecked: true`"));
  }

  private boolean isAccountedFor() {
    return !isDebezium || isWaived || (connect != null && login != null);
  }

  /** A source that is in force without a check or a waiver goes on, with the topics that it has. */
  public void requireCheckedAfter(@Nullable Upstream earlier, boolean mayAsk) {
    boolean goesOn =
        earlier != null && !earlier.isAccountedFor() && earlier.topics.containsAll(topics);
    if (!isAccountedFor() && !goesOn) {
      throw block.error(
          "Debezium can leave changes out of a topic without a trace, so a new source needs "
              + BOTH
              + ". To trust the topics without them, give the source `unchecked: true`");
    }
    if (isDebezium && mayAsk) {
      requireListedAfter(earlier != null && earlier.isDebezium ? earlier : null);
    }
  }

  /**
   * Refuses only what this change brings about. The running source judges the rest, and an operator
   * may have vouched for it. A server that is away refuses nothing.
   */
  private void requireListedAfter(@Nullable Upstream earlier) {
    boolean isNewLogin =
        earlier == null
            || !earlier.block.get("database").json().equals(block.get("database").json());
    if (earlier != null
        && !isNewLogin
        && earlier.topics.equals(topics)
        && earlier.list.equals(list)) {
      return;
    }
    Secrets secrets = new Secrets();
    List<Objection> found = new ArrayList<>(look(secrets, list, topics, isNewLogin));
    if (earlier != null) {
      List<Objection> known = look(secrets, earlier.list, earlier.topics, false);
      // A loss that only a first login shows would close searches at once.
      found.removeIf(each -> known.contains(each) && !(earlier.login == null && each.isLoss()));
    }
    requireNoLossAmong(found);
    List<Problem> unlisted =
        unwaived(found).stream()
            .filter(each -> each.kind() == Objection.Kind.UNLISTED)
            .map(Objection::asProblem)
            .toList();
    if (!unlisted.isEmpty()) {
      throw block.error(
          secrets.redact(unlisted.stream().map(Problem::toString).collect(joining(". Also, ")))
              + ". To go on in spite of that, give the source `unchecked: true`");
    }
  }

  /** All that the servers show now, but for the connectors' losses, which have their own check. */
  private List<Objection> look(
      Secrets secrets, CaptureCheck check, List<String> read, boolean isNewLogin) {
    List<Objection> found = new ArrayList<>();
    try {
      Map<String, List<ConnectorSettings>> writers = writersOf(secrets, read);
      check.ofConnectors(writers).stream().filter(each -> !each.isLoss()).forEach(found::add);
      found.addAll(ofDatabase(secrets, check, writers));
    } catch (SQLException e) {
      if (Database.isRefusal(e) && isNewLogin) {
        throw block.get("database").error(secrets.redact(unreadable(e).asProblem().toString()));
      }
    } catch (IOException | InvalidInputException _) {
      // The running source keeps asking, and only its node needs to have the secrets.
    }
    return found;
  }

  /** Refuses a source whose running connectors lose changes. One that is away refuses nothing. */
  public void requireLosslessConnectors() {
    List<Objection> found;
    try {
      found = connect == null || !isDebezium ? List.of() : ofConnectors(new Secrets());
    } catch (IOException | InvalidInputException _) {
      return;
    }
    requireNoLossAmong(found);
  }

  private void requireNoLossAmong(List<Objection> found) {
    Optional<Problem> loss = Objection.lossAmong(found);
    if (loss.isPresent() && !Settings.text(block.get("on_gap"), "").equals("serve")) {
      throw block.error(
          "%s. If that is deliberate, give the source `on_gap: serve`, and then run `freshet sources resume %s`"
              .formatted(loss.get(), name));
    }
  }

  /** What {@code sources check} says. */
  public List<Problem> check(Secrets secrets) {
    List<Problem> problems =
        new ArrayList<>(connect == null ? List.of() : connect.check(secrets, topics));
    List<Objection> found = new ArrayList<>();
    try {
      Map<String, List<ConnectorSettings>> writers = writersOf(secrets, topics);
      found.addAll(list.ofConnectors(writers));
      try {
        found.addAll(ofDatabase(secrets, list, writers));
      } catch (SQLException | InvalidInputException e) {
        found.add(unreadable(e));
      }
    } catch (IOException | InvalidInputException _) {
      // The first problem says why Connect does not answer.
    }
    // Only envelopes are judged by the lists.
    unwaived(found).stream()
        .filter(each -> isDebezium || each.isLoss())
        .forEach(each -> problems.add(each.asProblem()));
    return problems;
  }

  /** A waiver covers what is merely not listed, and no known loss. */
  public List<Objection> unwaived(List<Objection> objections) {
    return objections.stream()
        .filter(each -> !isWaived || each.kind() != Objection.Kind.UNLISTED)
        .toList();
  }

  public static Objection unreadable(Exception failure) {
    return Objection.unseen(
        "cannot check the database: " + Activity.describe(failure),
        "check the url, user and password under database");
  }

  /**
   * @throws IOException also if a topic has no connector that runs
   */
  public List<Objection> ofConnectors(Secrets secrets) throws IOException {
    return list.ofConnectors(requireNonNull(connect).runningWriters(secrets, topics));
  }

  /**
   * @throws IOException if the source has {@code connect}, and a topic has no connector that runs
   */
  public List<Objection> ofDatabase(Secrets secrets) throws IOException, SQLException {
    return ofDatabase(
        secrets,
        list,
        connect == null ? writersOf(secrets, topics) : connect.runningWriters(secrets, topics));
  }

  private List<Objection> ofDatabase(
      Secrets secrets, CaptureCheck check, Map<String, List<ConnectorSettings>> writers)
      throws SQLException {
    if (login == null) {
      return List.of();
    }
    try (Connection connection = login.connect(secrets, PATIENCE)) {
      return check.ofDatabase(connection, new SameDatabase(login, secrets, connection), writers);
    }
  }

  private Map<String, List<ConnectorSettings>> writersOf(Secrets secrets, List<String> read)
      throws IOException {
    return connect == null ? Maps.toMap(read, _ -> List.of()) : connect.settingsOf(secrets, read);
  }

  /**
   * By topic, its tables, as {@link SourceTables#find} gives them.
   *
   * @param connection one of {@link #login}
   * @throws IOException if the source has {@code connect}, and that does not answer
   */
  public Map<String, List<TableName>> tables(Connection connection, Secrets secrets)
      throws SQLException, IOException {
    return SourceTables.find(connection, writersOf(secrets, topics), list.listed());
  }
}
