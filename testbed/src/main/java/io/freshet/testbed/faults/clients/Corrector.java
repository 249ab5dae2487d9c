package io.freshet.testbed.faults.clients;

import static java.util.Objects.requireNonNull;

import io.freshet.testbed.faults.history.Correction;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Line;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Takes some ids through the steps of a {@link Correction}, and reads them all the while. */
final class Corrector implements Client {
  private static final int IDS = 16;

  private final ScriptedIds requests;
  private final Recorder recorder;
  private final Operator operator;
  private final List<String> ids;
  private final List<Writer> writers;

  Corrector(ScriptedIds requests, String run) {
    this.requests = requests;
    recorder = requests.recorder();
    operator = requests.operator();
    ids = IntStream.range(0, IDS).mapToObj(number -> Correction.id(run, number)).toList();
    writers = ids.stream().map(Writer::new).toList();
  }

  /** Bulk rows are slow under load, so each id begins it at another step. */
  @Override
  public void create() {
    for (int i = 0; i < IDS; i++) {
      Writer writer = writers.get(i);
      long first = i;
      operator.await(
          writer.id + " to be created",
          () -> requests.send(recorder.nextNode(), Correction.creation(writer.id)).isOk());
      operator.await(
          writer.id + " to reach its first step", Duration.ZERO, () -> writer.reaches(first));
    }
  }

  @Override
  public void start(Pacer pacer) {
    for (int i = 0; i < IDS; i++) {
      Writer writer = writers.get(i);
      pacer.writeSingly(
          Duration.ofMillis(200 + 30L * i), _ -> () -> writer.takeStep(pacer::isReading));
    }
    pacer.read(Duration.ofMillis(50), _ -> () -> requests.glimpse(ScriptedIds.byIds(ids), ids));
  }

  @Override
  public void finish() {
    requests.readLast(ScriptedIds.byIds(ids), ids);
  }

  /** One thread uses it at a time. */
  private final class Writer {
    private final Map<Long, String> fences = new HashMap<>();
    private final String id;
    private long number;

    /** A mistyped row that got no answer could land after its correction, and would rightly win. */
    private boolean retired;

    Writer(String id) {
      this.id = id;
    }

    boolean reaches(long step) {
      if (number < step) {
        Instant end = Instant.now().plus(Duration.ofMinutes(1));
        takeStep(() -> Instant.now().isBefore(end));
      }
      return retired || number >= step;
    }

    void takeStep(BooleanSupplier goesOn) {
      JsonNode fence = operator.get("/v1/fence").path("fence");
      if (retired || !fence.isString()) {
        return;
      }
      fences.put(++number, fence.asString());
      Line line = Correction.line(id, number, step -> requireNonNull(fences.get(step)));
      long start = recorder.now();
      while (goesOn.getAsBoolean()) {
        Http.Reply reply = requests.send(requests.http().pick(), line);
        if (!Event.asksForRetry(reply.status())) {
          record(start, reply.json().path("outcome").asString(""));
          requests.readOwnStep(ScriptedIds.byIds(List.of(id)), id, number, reply.json());
          return;
        }
        retired |= reply.status() != 429 && Correction.step(number) == Correction.Step.MISTYPE;
        Tasks.sleep(ScriptedIds.PAUSE);
      }
      retired = true;
      record(start, Event.Answer.NONE.outcome());
    }

    private void record(long start, String outcome) {
      recorder.add(new Event.Step(start, recorder.now(), id, number, List.of(outcome)));
    }
  }
}
