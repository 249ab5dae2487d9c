package io.freshet.testbed.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** One run against a cluster: set-up, load while faults strike, the final pass, and the verdict. */
final class Trial {
  /** How long a client waits for an answer. It is above the longest wait that a node makes. */
  static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(6);

  /** How long a cluster without faults gets to do what it must in the end. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int FINAL_READERS = 32;

  record Result(Findings findings, String summary) {}

  private final Http http;
  private final Recorder recorder;
  private final String run = "r" + Long.toHexString(ThreadLocalRandom.current().nextLong() >>> 40);

  Trial(Http http, Recorder recorder) {
    this.http = http;
    this.recorder = recorder;
  }

  /**
   * @param faults runs under load, and throws a {@link CommandException} if the cluster stays
   *     broken
   * @param timed whether freshness is judged
   */
  Result run(long seed, int rate, Duration expected, boolean timed, Consumer<Clients> faults) {
    List<String> troubles = new ArrayList<>();
    try (Clients clients = new Clients(recorder, http, run, seed, rate)) {
      clients.create();
      await("the first items to be served", this::isSettled);
      clients.start(expected);
      attempt(() -> faults.accept(clients), troubles);
      clients.stopWriting();
      attempt(() -> drain(clients), troubles);
    }
    attempt(this::readFinalState, troubles);
    List<Event> history = recorder.history();
    Checker.Verdict verdict = Checker.check(history, timed);
    if (troubles.isEmpty()) {
      attempt(() -> new OwnAudit(http, verdict.findings()).run(), troubles);
    }
    troubles.forEach(trouble -> verdict.findings().add(Findings.Promise.RECOVERS, trouble));
    return new Result(verdict.findings(), Summary.of(history, verdict.delays()));
  }

  /** The status as some node sees it; a missing node if that one does not answer. */
  JsonNode status() {
    Http.Reply reply = http.get(http.pick(), "/v1/status");
    return reply.isOk() ? reply.json() : MissingNode.getInstance();
  }

  /** Applies a configuration that needs a second index, and returns that index's number. */
  long beginRebuild(String yaml) {
    return http.call(http.pick(), "PUT", "/v1/config", yaml.getBytes(UTF_8))
        .require("change the configuration")
        .path("index")
        .asLong();
  }

  void awaitIndex(long index) {
    await(
        "index " + index + " to serve alone",
        () -> {
          Http.Reply change = http.get(http.pick(), "/v1/config/change");
          return change.isOk()
              && change.json().path("index").asLong() == index
              && change.json().path("state").asString().equals("settled");
        });
  }

  void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException(
            "waited %d s for %s. The status: %s".formatted(PATIENCE.toSeconds(), what, status()));
      }
      Tasks.sleep(Duration.ofMillis(100));
    }
  }

  /** A cluster that is stuck still has a history worth judging. */
  private static void attempt(Runnable step, List<String> troubles) {
    try {
      step.run();
    } catch (CommandException e) {
      troubles.add(e.getMessage());
    }
  }

  private void drain(Clients clients) {
    await("the open writes to be acknowledged", () -> !clients.hasOpenWrites());
    await("the backlog to be served", this::isSettled);
    Tasks.sleep(Checker.PROMISED);
  }

  private boolean isSettled() {
    JsonNode groups = status().path("groups");
    Http.Reply fence = http.get(http.pick(), "/v1/fence");
    return !groups.isEmpty()
        && groups.valueStream().allMatch(group -> group.path("owed").asLong(0) == 0)
        && fence.isOk()
        && http.get(http.pick(), "/v1/cut?wait_for=" + fence.json().path("fence").asString())
            .isOk();
  }

  /** Reads every row, and every record through each node that lives. */
  private void readFinalState() {
    List<Event.Write> writes = Checker.only(Event.Write.class, recorder.history());
    List<Item> items =
        writes.stream()
            .flatMap(write -> write.changes().stream())
            .map(Change::item)
            .distinct()
            .toList();
    List<Item> served = items.stream().filter(item -> item.pool() != Item.Pool.CREATOR).toList();
    List<Integer> live =
        IntStream.range(0, http.nodes())
            .filter(node -> http.get(node, "/health/live").status() != 0)
            .boxed()
            .toList();
    if (live.isEmpty()) {
      throw new CommandException("no node answers");
    }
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

  private void readLast(int node, Question.Kind kind, List<Item> items) {
    Question question = new Question(kind, items, 0, null, true);
    await(
        "node " + node + " to answer " + question, () -> recorder.ask(node, question).isAnswered());
  }
}
