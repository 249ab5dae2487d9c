package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.check.Ledger;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.history.Shown;
import io.freshet.testbed.faults.outside.SourceServers;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Looks at a cluster, waits for it, and configures it. A wait that runs out throws. */
public final class Operator {
  /** How long a cluster without faults gets to do what it must in the end. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int CONNECTIONS_TO_A_NODE = 150;
  private static final String DEAD_LETTERS =
      "source " + SourceServers.BROKER_SOURCE + " has [\\d,]+ dead letters";
  private static final int FINAL_READERS = 32;

  private final Http http;
  private final Recorder recorder;

  public Operator(Http http, Recorder recorder) {
    this.http = http;
    this.recorder = recorder;
  }

  /** The status as some node sees it; a missing node if that one does not answer. */
  public JsonNode status() {
    return get("/v1/status");
  }

  public JsonNode get(String path) {
    Http.Reply reply = http.get(http.pick(), path);
    return reply.isOk() ? reply.json() : MissingNode.getInstance();
  }

  /** Asks until some node answers. */
  public JsonNode awaitAnswer(String path) {
    List<JsonNode> answers = new ArrayList<>();
    await(
        "an answer to " + path, () -> answers.add(get(path)) && !answers.getLast().isMissingNode());
    return answers.getLast();
  }

  /** The garbage that the trial itself sends to Kafka does not count as a problem. */
  public boolean isHealthy() {
    JsonNode status = status();
    return status.has("healthy")
        && status
            .path("problems")
            .valueStream()
            .allMatch(problem -> problem.asString().matches(DEAD_LETTERS))
        && status.path("control").path("moving").asInt(0) == 0;
  }

  public void awaitASearch() {
    await(
        "a search to be answered",
        () -> http.call(http.pick(), "POST", "/v1/search", "{}".getBytes(UTF_8)).isOk());
  }

  public void askForShards(int shards) {
    http.call(http.pick(), "PUT", "/v1/shards", ("{\"shards\":" + shards + "}").getBytes(UTF_8))
        .require("ask for " + shards + " shards");
  }

  public Http.Reply finishUpgrade() {
    return http.call(http.pick(), "POST", "/v1/upgrade/finish", new byte[0]);
  }

  /** Starts a node's drain, or undoes it. */
  public void drain(String address, boolean on) {
    String path = "/v1/nodes/" + address + "/drain";
    await(
        "an answer to " + path,
        () -> http.call(http.pick(), on ? "PUT" : "DELETE", path, new byte[0]).isOk());
  }

  /** Applies a configuration, and returns the number of the index that it needs. */
  public long configure(String yaml) {
    return http.call(http.pick(), "PUT", "/v1/config", yaml.getBytes(UTF_8))
        .require("change the configuration")
        .path("index")
        .asLong(0);
  }

  /** Waits until some shard has had so many. */
  public void awaitChangesOfAShard(long changes) {
    await(
        "a shard to reach " + changes + " changes",
        () ->
            sequences(get("/v1/fence").path("fence").asString("")).stream()
                .anyMatch(sequence -> sequence >= changes));
  }

  /** Waits until the load's writes have moved some shard on, whether or not searches see them. */
  public void awaitNewWritesTaken() {
    List<Long> before = sequences(awaitAnswer("/v1/fence").path("fence").asString());
    await(
        "new writes to be taken",
        () -> !sequences(awaitAnswer("/v1/fence").path("fence").asString()).equals(before));
  }

  /**
   * Waits until the load's writes have moved every shard on, and searches see them.
   *
   * @param check runs meanwhile, and throws if waiting has no point
   */
  public void awaitNewWritesServed(Duration limit, Runnable check) {
    List<Long> before = new ArrayList<>();
    await(
        "new writes to be served",
        Duration.ofMillis(100),
        limit,
        () -> {
          check.run();
          String fence = get("/v1/fence").path("fence").asString("");
          List<Long> now = sequences(fence);
          if (before.isEmpty()) {
            before.addAll(now);
            return false;
          }
          return now.size() == before.size()
              && IntStream.range(0, now.size()).allMatch(at -> now.get(at) > before.get(at))
              && http.get(http.pick(), "/v1/cut?wait_for=" + fence).isOk();
        });
  }

  /** A fence has each shard's sequence after a dot. */
  private static List<Long> sequences(String fence) {
    return Pattern.compile("\\.(\\d+)")
        .matcher(fence)
        .results()
        .map(sequence -> Long.parseLong(sequence.group(1)))
        .toList();
  }

  /**
   * Waits until a gateway's clock is so far ahead. A dated fence ends in the time of its taking.
   */
  public void awaitClock(int node, Duration ahead) {
    await(
        "the clock of node " + node + " to be " + ahead + " ahead",
        () -> {
          long before = System.currentTimeMillis();
          Http.Reply reply = http.get(node, "/v1/fence");
          String fence = reply.isOk() ? reply.json().path("dated").asString() : "0";
          long taken = Long.parseLong(fence.replaceFirst(".*\\D", "")) - ahead.toMillis();
          return before <= taken && taken <= System.currentTimeMillis();
        });
  }

  public void awaitIndex(long index) {
    await(
        "index " + index + " to serve alone",
        () -> {
          JsonNode change = get("/v1/config/change");
          return change.path("index").asLong(-1) == index
              && change.path("state").asString("").equals("settled");
        });
  }

  public void await(String what, BooleanSupplier condition) {
    await(what, Duration.ofMillis(100), condition);
  }

  public void await(String what, Duration pause, BooleanSupplier condition) {
    await(what, pause, PATIENCE, condition);
  }

  public void await(String what, Duration pause, Duration limit, BooleanSupplier condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException(
            "waited %d s for %s. The status: %s".formatted(limit.toSeconds(), what, status()));
      }
      Tasks.sleep(pause);
    }
  }

  /** Waits until staging holds all that was committed to the connectors' servers. */
  void awaitConnectors(List<Event.Write> writes) {
    Ledger ledger = new Ledger(writes);
    for (Item item : ledger.items()) {
      for (Group group : List.of(Group.TABLE, Group.TOPIC)) {
        Lane lane = new Lane(item, group);
        if (ledger.acknowledged(lane) > 0) {
          await(lane + " to arrive", () -> hasArrived(lane, ledger));
        }
      }
    }
  }

  private boolean hasArrived(Lane lane, Ledger ledger) {
    JsonNode row = get("/v1/staging/" + lane.item());
    return row.has("id") && ledger.isFinal(lane, Shown.of(row).position(lane.group()));
  }

  /** Whether nothing is owed, and all that staging holds is served. */
  public boolean isSettled() {
    JsonNode groups = status().path("groups");
    JsonNode fence = get("/v1/fence").path("fence");
    return !groups.isEmpty()
        && groups.valueStream().allMatch(group -> group.path("owed").asLong(0) == 0)
        && fence.isString()
        && http.get(http.pick(), "/v1/cut?wait_for=" + fence.asString()).isOk();
  }

  /**
   * Opens the connections that the load will use. Hundreds of TLS handshakes at once hold up this
   * program's one network thread for seconds, which would be taken for the cluster's delay.
   */
  public void openConnections() {
    try (Tasks requests = new Tasks()) {
      for (int i = 0; i < CONNECTIONS_TO_A_NODE * http.nodes(); i++) {
        int node = i % http.nodes();
        requests.start(() -> http.get(node, "/health/live"));
      }
    }
  }

  List<Integer> liveNodes() {
    List<Integer> live =
        IntStream.range(0, http.nodes())
            .filter(node -> http.get(node, "/health/live").status() != 0)
            .boxed()
            .toList();
    if (live.isEmpty()) {
      throw new CommandException("no node answers");
    }
    return live;
  }

  /** Reads the row of every item that was written, and its record through each node that lives. */
  public void readFinalState(List<Event.Write> writes) {
    List<Item> items =
        writes.stream()
            .flatMap(write -> write.changes().stream())
            .map(Change::item)
            .distinct()
            .toList();
    List<Item> served = items.stream().filter(item -> item.pool() != Item.Pool.CREATOR).toList();
    List<Integer> live = liveNodes();
    // One read first, so that a cluster that is stuck costs one wait.
    readLast(live.getFirst(), Question.Kind.STAGED, List.of(items.getFirst()));
    try (Tasks readers = new Tasks(FINAL_READERS)) {
      for (Item item : items) {
        int node = live.get(item.number() % live.size());
        readers.start(() -> readLast(node, Question.Kind.STAGED, List.of(item)));
      }
      for (List<Item> page : Lists.partition(served, Question.MAX_HITS)) {
        live.forEach(node -> readers.start(() -> readLast(node, Question.Kind.BY_IDS, page)));
      }
    }
  }

  void readLast(int node, Question.Kind kind, List<Item> items) {
    Question question = new Question(kind, items, 0, null, true);
    await(
        "node " + node + " to answer " + question, () -> recorder.ask(node, question).isAnswered());
  }
}
