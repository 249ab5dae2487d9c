package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.freshet.cli.cluster.Ports;
import io.freshet.model.json.Json;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs every block of the tutorial as it is written, but for the ports. */
@Timeout(900)
class TutorialTest {
  private static final Pattern HIT = Pattern.compile("(?m)^(\\w+)  \\(score");

  private final Ports ports = Ports.free(3);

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
  private TutorialShell shell;

  @BeforeEach
  void openShell() {
    shell = new TutorialShell(folder, ports);
  }

  @AfterEach
  void stopWhatIsLeft() throws IOException, InterruptedException {
    shell.run("for dir in data restored; do freshet cluster stop --dir $dir || true; done");
  }

  @Test
  void everyStepDoesWhatItSays() throws Exception {
    try (PostgresServer postgres = PostgresServer.start("fsync=off");
        KafkaBroker kafka = new KafkaBroker()) {
      postgres.execute(PostgresServer.DATABASE, "create database shop");
      String tutorial =
          Files.readString(Path.of("../docs/starting/tutorial.md"))
              .replace(":5432", ":" + URI.create(postgres.url("shop")).getPort())
              .replace("127.0.0.1:9092", kafka.address());
      int replies = 0;
      for (TutorialShell.Block block : shell.blocksOf(tutorial)) {
        String text = block.text();
        switch (block.language()) {
          case "sql" ->
              Splitter.on(";\n").split(text).forEach(sql -> postgres.execute("shop", sql));
          case "yaml" -> Files.writeString(folder.resolve("freshet.yaml"), text);
          case "sh" -> runAll(block.commands());
          case "json" -> {
            if (lastRequest.isEmpty()) {
              send(kafka, text.strip());
            } else {
              replies++;
              shell.untilReplyHas(lastRequest, text);
            }
          }
          default -> assertThat(block.language()).as("only output has no language").isEmpty();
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

  private void runAll(List<String> commands) throws IOException, InterruptedException {
    for (String command : commands) {
      if (command.startsWith("kill -9 PID")) {
        JsonNode cluster = Json.MAPPER.readTree(folder.resolve("data/cluster.json"));
        shell.run(command.replace("PID", cluster.at("/nodes/1/pid").asString()));
      } else if (command.startsWith("freshet search")) {
        shell.until(command, searches.remove());
      } else if (command.contains("until both say \"running\"")) {
        shell.until(
            command, sources -> assertThat(sources).containsPattern("(?s)running.*running"));
      } else if (command.startsWith("curl ")) {
        lastRequest = command;
        shell.run(command);
      } else if (command.contains("names the dead node")) {
        shell.until(
            "{ " + command + "\n} || true",
            status -> assertThat(status).contains("" + ports.httpPort(1)));
      } else {
        shell.run(command);
      }
    }
  }

  private static List<String> hits(String found) {
    return HIT.matcher(found).results().map(hit -> hit.group(1)).toList();
  }
}
