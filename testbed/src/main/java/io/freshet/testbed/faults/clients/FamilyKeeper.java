package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Family;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Line;
import io.freshet.testbed.faults.outside.FamilyTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** Takes some {@link Family}s through their steps, half of them in each way, and reads them. */
final class FamilyKeeper implements Client {
  private static final int FAMILIES = 12;

  private record Writer(String name, Family.Way way, AtomicLong steps) {}

  private final ScriptedIds requests;
  private final Recorder recorder;
  private final FamilyTables tables;
  private final List<Writer> writers;
  private final List<String> ids;

  FamilyKeeper(ScriptedIds requests, FamilyTables tables, String run) {
    this.requests = requests;
    this.tables = tables;
    recorder = requests.recorder();
    writers =
        IntStream.range(0, FAMILIES)
            .mapToObj(n ->
                new Writer(
                    Family.name(run, n),
                    n % 2 == 0 ? Family.Way.TABLES : Family.Way.REQUESTS,
                    new AtomicLong()))
            .toList();
    ids = writers.stream().flatMap(writer -> Family.ids(writer.name()).stream()).toList();
  }

  @Override
  public void create() {
    for (String id : ids) {
      Line creation = new Line("", Line.put(id, Group.CATALOG.key(), 1, 1));
      requests
          .operator()
          .await(id + " to be created", () -> requests.send(recorder.nextNode(), creation).isOk());
    }
  }

  @Override
  public void start(Pacer pacer) {
    for (int i = 0; i < FAMILIES; i++) {
      Writer writer = writers.get(i);
      pacer.writeSingly(Duration.ofMillis(30 + 25L * i), _ -> () -> takeStep(writer, pacer));
    }
    pacer.read(Duration.ofMillis(25), _ -> () -> requests.glimpse(ScriptedIds.byIds(ids), ids));
  }

  @Override
  public void awaitArrival() {
    requests.operator().await("the tables' last steps to be served", this::hasArrived);
  }

  private boolean hasArrived() {
    Map<String, String> shown = requests.unrecorded().glimpse(ScriptedIds.byIds(ids), ids);
    return writers.stream()
        .filter(writer -> writer.way() == Family.Way.TABLES)
        .allMatch(writer ->
            Family.ids(writer.name()).stream()
                .allMatch(
                    id -> Family.SCRIPT.served(id, writer.steps().get()).equals(shown.get(id))));
  }

  @Override
  public void finish() {
    requests.readLast(ScriptedIds.byIds(ids), ids);
  }

  private void takeStep(Writer writer, Pacer pacer) {
    if (!pacer.isReading()) {
      return;
    }
    long number = writer.steps().incrementAndGet();
    long start = recorder.now();
    List<String> outcomes = List.of(Event.Answer.COMMITTED.outcome());
    if (writer.way() == Family.Way.TABLES) {
      tables.take(writer.name(), number);
    } else {
      outcomes =
          requests.writeAtomically(linesOf(writer.name(), number), pacer::isReading).outcomes();
    }
    recorder.add(new Event.Step(start, recorder.now(), writer.name(), number, outcomes));
  }

  /** The block goes last, so that a write which was not atomic would show what it hides. */
  private static List<ObjectNode> linesOf(String name, long number) {
    Family.Way way = Family.Way.REQUESTS;
    List<ObjectNode> lines = new ArrayList<>();
    for (String id : Family.ids(name)) {
      lines.add(Line.put(id, way.note, number, number));
      lines.add(Line.about(id).put("group", way.parts).put("version", number));
      ObjectNode parts = lines.getLast().putObject("children");
      Family.parts(number - 1).forEach(rank -> parts.putNull(rank.toString()));
      Family.parts(number).forEach(rank -> parts.putObject(rank.toString()).put("rank", rank));
      if (Family.hasWanderer(id, number)) {
        parts.putObject("wanderer").put("rank", Family.WANDERER);
      } else {
        parts.putNull("wanderer");
      }
      lines.add(
          Line.about(id).put("group", way.blocks).put("version", number).put("complete", true));
      ObjectNode blocks = lines.getLast().putObject("children");
      blocks.putObject("seen").put("state", "seen" + number);
      if (Family.isBlocked(id, number)) {
        blocks.putObject("block").put("state", "hidden");
      }
    }
    return lines;
  }
}
