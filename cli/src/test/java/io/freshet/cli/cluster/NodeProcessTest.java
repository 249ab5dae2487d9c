package io.freshet.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeProcessTest {
  @ParameterizedTest
  @ValueSource(strings = {"sleep 0.5; exec \"$@\"", "\"$@\"; exit"})
  void startReturnsOnceItsWrappersHaveGivenWayToTheJvm(String script, @TempDir Path dir)
      throws IOException {
    Path program =
        Files.writeString(
            dir.resolve("Idle.java"), "void main() throws Exception { Thread.sleep(60_000); }");
    List<String> slowWrapper = List.of("sh", "-c", script, "wrapper");
    NodeProcess node =
        NodeProcess.start(slowWrapper, dir.resolve("data"), List.of(program.toString()));
    ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
    try {
      assertThat(process.info().command().orElseThrow()).endsWith("/java");
    } finally {
      process.destroyForcibly();
    }
  }
}
