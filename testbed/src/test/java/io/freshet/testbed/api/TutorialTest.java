package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.freshet.cli.cluster.Ports;
import io.freshet.model.json.Json;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs every block of the tutorial as it is written, but for the ports. */
@Timeout(900)
class TutorialTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```(\\w*)\\n(.*?)```");

  /** A line, and those that its quotes span. */
  private static final Pattern COMMAND = Pattern.compile("(?:[^'\\n]++|'[^']*+')+");

  private static final Pattern HIT = Pattern.compile("(?m)^(\\w+)  \\(score");

  private final Ports ports = Ports.free(3);
  private final StringBuilder exports = new StringBuilder();
  private final Queue<Consumer<String>> searches =
      new ArrayDeque<>(
          List.of(
              found -> {
                assertThat(hits(found)).containsExactlyInAnyOrder("a", "c");
                assertThat(found).contains("name=Ada Bakes", "views=120", "score=0.9");
                assertThat(found).contains("tag=baking,starter", "price=9.0,3.0");
              },
              found -> assertThat(hits(found)).containsExactlyInAnyOrder("a", "b", "c", "d"),
              found -> assertThat(hits(found)).containsExactlyInAnyOrder("b", "d", "e"),
              found -> assertThat(hits(found)).hasSize(5),
              found -> {
                assertThat(hits(found)).containsExactlyInAnyOrder("a", "c", "d", "e");
                assertThat(found).contains("views=120", "score=0.9");
              }));

  private @TempDir Path folder;
  private String lastRequest = "";

  @AfterEach
  void stopWhatIsLeft() throws IOException, InterruptedException {
    shell("for dir in data restored; do freshet cluster stop --dir $dir || true; done");
  }

  @Test
  void everyStepDoesWhatItSays() throws Exception {
    try (PostgresServer postgres = PostgresServer.start("fsync=off");
        KafkaBroker kafka = new KafkaBroker()) {
      postgres.execute(PostgresServer.DATABASE, "create database shop");
      String tutorial =
          Files.readString(Path.of("../docs/tutorial.md"))
              .replace(":5432", ":" + URI.create(postgres.url("shop")).getPort())
              .replace("127.0.0.1:9092", kafka.address());
      for (int node = 0; node < 3; node++) {
        tutorial = tutorial.replace("127.0.0.1:740" + node, "127.0.0.1:" + ports.httpPort(node));
      }
      int replies = 0;
      for (MatchResult block : BLOCK.matcher(tutorial).results().toList()) {
        String text = block.group(2);
        switch (block.group(1)) {
          case "sql" ->
              Splitter.on(";\n").split(text).forEach(sql -> postgres.execute("shop", sql));
          case "yaml" -> Files.writeString(folder.resolve("freshet.yaml"), text);
          case "sh" -> runAll(text);
          case "json" -> {
            if (lastRequest.isEmpty()) {
              send(kafka, text.strip());
            } else {
              replies++;
              until(
                  lastRequest,
                  reply -> assertHas(Json.MAPPER.readTree(reply), Json.MAPPER.readTree(text)));
            }
          }
          default -> assertThat(block.group(1)).as("only output has no language").isEmpty();
        }
      }
      assertThat(searches).isEmpty();
      assertThat(replies).isPositive();
    }
  }

  private static void send(KafkaBroker kafka, String event) throws Exception {
    kafka.createTopic("views", 1);
    try (var producer = kafka.producer()) {
      producer.send(new ProducerRecord<>("views", event)).get();
    }
  }

  private void runAll(String block) throws IOException, InterruptedException {
    for (String command : COMMAND.matcher(block).results().map(MatchResult::group).toList()) {
      if (command.startsWith("export ")) {
        exports.append(command).append('\n');
      } else if (command.startsWith("kill -9 PID")) {
        JsonNode cluster = Json.MAPPER.readTree(folder.resolve("data/cluster.json"));
        shell(command.replace("PID", cluster.at("/nodes/1/pid").asString()));
      } else if (command.startsWith("freshet search")) {
        until(command, searches.remove());
      } else if (command.contains("until both say \"running\"")) {
        until(command, sources -> assertThat(sources).containsPattern("(?s)running.*running"));
      } else if (command.startsWith("curl ")) {
        lastRequest = command;
        shell(command);
      } else if (command.contains("names the dead node")) {
        until(
            "{ " + command + "\n} || true",
            status -> assertThat(status).contains("" + ports.httpPort(1)));
      } else {
        shell(command);
      }
    }
  }

  /** The tutorial shows only a part of a reply. */
  private static void assertHas(JsonNode reply, JsonNode shown) {
    if (shown.isObject()) {
      shown.forEachEntry((key, part) -> assertHas(reply.path(key), part));
    } else if (shown.isArray()) {
      assertThat(reply).hasSameSizeAs(shown);
      for (int i = 0; i < shown.size(); i++) {
        assertHas(reply.get(i), shown.get(i));
      }
    } else {
      assertThat(reply).isEqualTo(shown);
    }
  }

  private static List<String> hits(String found) {
    return HIT.matcher(found).results().map(hit -> hit.group(1)).toList();
  }

  private void until(String command, Consumer<String> check) {
    await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> check.accept(shell(command)));
  }

  private String shell(String command) throws IOException, InterruptedException {
    String freshet =
        """
        export FRESHET_URL=http://127.0.0.1:%1$d
        freshet() {
          [[ $2 == start ]] && set -- "$@" --port %1$d
          "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED io.freshet.cli.Main "$@"
        }
        """
            .formatted(ports.first());
    Path errors = folder.resolve("errors");
    ProcessBuilder bash =
        new ProcessBuilder("bash", "-c", freshet + exports + command)
            .directory(folder.toFile())
            .redirectError(errors.toFile());
    bash.environment().put("JAVA_HOME", System.getProperty("java.home"));
    bash.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = bash.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor())
        .as("%s%n%s%s", command, output, Files.readString(errors))
        .isZero();
    return output;
  }
}
