package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Line;
import io.freshet.testbed.faults.history.Reel;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Deletes and erases items and banned creators, two at a time. Each has a word of its own, for
 * which it searches all nodes' files the moment that the erasure is confirmed.
 */
final class Eraser implements Client {
  /** So many are written before the load, to have been everywhere by their turn. */
  private static final int STOCK = 64;

  /** It is never deleted, and so shows that the search finds what is there. */
  private static final Victim SPARED = new Victim(-2);

  /** An item, or a creator with one item of the same id, which stays. */
  private record Victim(int number) {
    String id() {
      return "erased-" + number;
    }

    boolean isCreator() {
      return number % 2 == 1;
    }

    String secret() {
      return Reel.word(id());
    }

    /** A list of words may store just what follows the letters that a word shares with the last. */
    List<ObjectNode> puts(long version) {
      String word = Reel.word("before " + id()) + secret();
      ObjectNode item = Line.put(id(), Group.CATALOG.key(), version, version);
      ObjectNode other = Line.put(id(), isCreator() ? "creator" : "story", version, version);
      if (isCreator()) {
        item.withObjectProperty("fields").put("creator", id());
        other.withObjectProperty("fields").put("name", word + " by name").put("state", "ok");
      } else {
        item.withObjectProperty("fields").put("title", word + " at length").put("pool", word);
        other.withObjectProperty("fields").put("plot", word);
      }
      return List.of(item, other);
    }

    ObjectNode delete() {
      ObjectNode line = Line.about(id()).put("version", 3);
      if (isCreator()) {
        line.put("group", "creator").putObject("fields").put("state", "hidden");
        return line;
      }
      return line.put("delete", true);
    }
  }

  private final List<Victim> erased = new CopyOnWriteArrayList<>();
  private final AtomicInteger taken = new AtomicInteger();
  private final ScriptedIds requests;
  private final Recorder recorder;
  private final List<Path> disks;

  Eraser(ScriptedIds requests, List<Path> disks) {
    this.requests = requests;
    this.disks = disks;
    recorder = requests.recorder();
  }

  @Override
  public void create() {
    requests.writeAndAwait(SPARED.puts(1));
    requests.writeAndAwait(
        IntStream.range(0, STOCK).boxed().flatMap(n -> new Victim(n).puts(1).stream()).toList());
  }

  @Override
  public void start(Pacer pacer) {
    for (int seconds : List.of(1, 7)) {
      pacer.writeSingly(
          Duration.ofSeconds(seconds),
          _ -> () -> erase(new Victim(taken.getAndIncrement()), pacer));
    }
  }

  private void erase(Victim victim, Pacer pacer) {
    requests.await(requests.writeAtomically(victim.puts(2), pacer::isReading), pacer::isReading);
    long start = recorder.now();
    requests.writeAtomically(List.of(victim.delete()), pacer::isReading);
    JsonNode begun = askUntil("POST", "/v1/erasure/" + victim.id(), _ -> true, pacer);
    String progress = "/v1/erasure?round=" + begun.path("round");
    if (!askUntil("GET", progress, Eraser::isDone, pacer).isMissingNode()) {
      erased.add(victim);
      inspect(start, List.of(victim), disksOfNodesThatCannotHaveLeft());
    }
  }

  /** A drained node leaves the cluster when it stops. Its disk is searched in the end. */
  private List<Path> disksOfNodesThatCannotHaveLeft() {
    List<Path> folders = new ArrayList<>(disks);
    Event.only(Event.Act.class, recorder.history()).stream()
        .filter(act -> act.what().equals("drain"))
        .forEach(act -> act.nodes().forEach(node -> folders.remove(disks.get(node))));
    return folders;
  }

  private static boolean isDone(JsonNode progress) {
    return progress.path("done").asBoolean(false);
  }

  /** Gives a missing node if the run ends first. */
  private JsonNode askUntil(String method, String path, Predicate<JsonNode> suits, Pacer pacer) {
    while (pacer.isReading()) {
      Http.Reply reply = requests.http().call(recorder.nextNode(), method, path, new byte[0]);
      if (reply.isOk() && suits.test(reply.json())) {
        return reply.json();
      }
      if (!reply.isOk() && !Event.asksForRetry(reply.status())) {
        recorder.failed(path + " got " + reply);
      }
      Tasks.sleep(ScriptedIds.PAUSE);
    }
    return MissingNode.getInstance();
  }

  /** A node may since have come back with an old disk, or have copied from one. */
  @Override
  public void finish() {
    Operator operator = requests.operator();
    long start = recorder.now();
    operator.await("every erasure to be done", () -> isDone(operator.get("/v1/erasure")));
    inspect(start, List.copyOf(erased), disks);
    if (filesWith(List.of(SPARED), disks).isEmpty()) {
      recorder.failed("the search of the disks misses a word that was never deleted");
    }
  }

  private void inspect(long start, List<Victim> victims, List<Path> folders) {
    long end = recorder.now();
    List<String> files = filesWith(victims, folders);
    List<String> ids = victims.stream().map(Victim::id).toList();
    List<String> served = ids.stream().filter(this::isServedAfterALateWrite).toList();
    recorder.add(new Event.Erased(start, end, ids, files, served));
  }

  private boolean isServedAfterALateWrite(String id) {
    int node = requests.http().pick();
    Http.Reply late = requests.send(node, new Line("", lateWrite(id)));
    String token = late.isOk() ? late.json().path("token").asString("") : "";
    String wait = token.isEmpty() ? "" : "?wait_for=" + token;
    return requests.http().get(node, "/v1/items/" + id + wait).isOk();
  }

  private static ObjectNode lateWrite(String id) {
    ObjectNode line = Line.put(id, Group.CATALOG.key(), 4, 4);
    line.withObjectProperty("fields").put("creator", id);
    return line;
  }

  private static List<String> filesWith(List<Victim> victims, List<Path> folders) {
    return ByteSearch.find(victims.stream().map(Victim::secret).toList(), folders);
  }
}
