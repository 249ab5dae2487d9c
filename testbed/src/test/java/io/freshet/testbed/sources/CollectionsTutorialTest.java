package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.freshet.cli.cluster.Ports;
import io.freshet.sources.sql.Database;
import io.freshet.testbed.api.TutorialShell;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs every block of the tutorial on collections as it is written, but for the ports. */
@Timeout(600)
class CollectionsTutorialTest {
  private static final String DATABASE = "tube";

  private final Queue<String> files = new ArrayDeque<>(List.of("channels.yaml", "videos.yaml"));
  private @TempDir Path folder;
  private TutorialShell shell;
  private String lastRequest = "";

  @BeforeEach
  void openShell() {
    shell = new TutorialShell(folder, Ports.free(3));
  }

  @AfterEach
  void stopWhatIsLeft() throws IOException, InterruptedException {
    shell.run("freshet cluster stop --dir data || true");
  }

  @Test
  void everyStepDoesWhatItSaysAndOnlyDebeziumsSlotIsLeft() throws Exception {
    try (PostgresServer postgres = PostgresServer.start("fsync=off");
        KafkaBroker kafka = new KafkaBroker();
        KafkaConnect connect = new KafkaConnect(kafka)) {
      postgres.execute(PostgresServer.DATABASE, "create database " + DATABASE);
      String page =
          Files.readString(Path.of("../docs/starting/collections-tutorial.md"))
              .replace("5432", Integer.toString(URI.create(postgres.url(DATABASE)).getPort()))
              .replace("127.0.0.1:9092", kafka.address())
              .replace("http://127.0.0.1:8083", connect.url());
      int replies = 0;
      for (TutorialShell.Block block : shell.blocksOf(page)) {
        switch (block.language()) {
          case "sql" ->
              Splitter.on(";\n")
                  .split(block.text())
                  .forEach(sql -> postgres.execute(DATABASE, sql));
          case "yaml" -> Files.writeString(folder.resolve(files.remove()), block.text());
          case "sh" -> runAll(block.commands());
          default -> {
            replies++;
            shell.untilReplyHas(lastRequest, block.text());
          }
        }
      }

      assertThat(replies).isEqualTo(3);
      try (Connection connection = postgres.connect(DATABASE)) {
        assertThat(Database.column(connection, "select slot_name from pg_replication_slots"))
            .containsExactly("tube");
      }
    }
  }

  private void runAll(List<String> commands) throws IOException, InterruptedException {
    for (String command : commands) {
      if (command.contains("# until it says")) {
        shell.until(command, said -> assertThat(said).contains("No problems found."));
      } else {
        lastRequest = command;
        shell.run(command);
      }
    }
  }
}
