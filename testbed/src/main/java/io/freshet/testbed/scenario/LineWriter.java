package io.freshet.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.JsonLines;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends lines to {@code /v1/changes} until each has a final answer, and counts the attempts. */
final class LineWriter {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Http http;
  private final String path;
  private final LongAdder attempts = new LongAdder();
  private final LongAdder writes = new LongAdder();

  LineWriter(Http http, String query) {
    this.http = http;
    path = "/v1/changes?" + query;
  }

  /** The answer to each line. Only a conflict is not counted as a write. */
  List<JsonNode> send(List<? extends JsonNode> lines) {
    JsonNode[] answers = new JsonNode[lines.size()];
    List<Integer> open = IntStream.range(0, lines.size()).boxed().toList();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      attempts.add(open.size());
      Http.Reply reply =
          http.call(
              http.pick(),
              "POST",
              path,
              JsonLines.of(
                  open.stream().<JsonNode>map(lines::get).toList(), JsonGenerator::writeTree));
      open = settle(open, reply, answers);
      if (open.isEmpty()) {
        return List.of(answers);
      }
      if (System.nanoTime() > deadline) {
        throw new CommandException("the cluster keeps refusing a batch: " + reply);
      }
      Tasks.sleep(Duration.ofMillis(50));
    }
  }

  private List<Integer> settle(List<Integer> sent, Http.Reply reply, JsonNode[] answers) {
    List<JsonNode> lines =
        reply.status() == 0
            ? List.of()
            : new String(reply.body(), UTF_8).lines().map(JsonMapper.shared()::readTree).toList();
    List<Integer> again = new ArrayList<>();
    for (int line = 0; line < sent.size(); line++) {
      String outcome = line < lines.size() ? lines.get(line).path("outcome").asString("") : "";
      if (outcome.equals("invalid") || (outcome.isEmpty() && !reply.isPassingFailure())) {
        throw new CommandException("a write was refused: " + reply);
      } else if (outcome.isEmpty()
          || outcome.equals("throttled")
          || outcome.equals("unavailable")) {
        again.add(sent.get(line));
      } else {
        answers[sent.get(line)] = lines.get(line);
        writes.add(outcome.equals("conflict") ? 0 : 1);
      }
    }
    return again;
  }

  long writes() {
    return writes.sum();
  }

  double attemptsPerWrite() {
    return (double) attempts.sum() / writes.sum();
  }
}
