package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.Ports;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Runs the commands of a tutorial in bash, with this build's {@code freshet} and on free ports. */
public final class TutorialShell {
  private static final Pattern BLOCK = Pattern.compile("(?s)```(\\w*)\\n(.*?)```");

  /** A line, and those that its quotes span. */
  private static final Pattern COMMAND = Pattern.compile("(?:[^'\\n]++|'[^']*+')+");

  public record Block(String language, String text) {
    public List<String> commands() {
      return COMMAND.matcher(text).results().map(MatchResult::group).toList();
    }
  }

  private final Path folder;
  private final Ports ports;
  private final StringBuilder exports = new StringBuilder();

  public TutorialShell(Path folder, Ports ports) {
    this.folder = folder;
    this.ports = ports;
  }

  public List<Block> blocksOf(String page) {
    String moved = page;
    for (int node = 0; node < 3; node++) {
      moved = moved.replace("127.0.0.1:740" + node, "127.0.0.1:" + ports.httpPort(node));
    }
    return BLOCK
        .matcher(moved)
        .results()
        .map(block -> new Block(block.group(1), block.group(2)))
        .toList();
  }

  /** Repeats a command until its output passes. */
  public void until(String command, Consumer<String> check) {
    await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> check.accept(run(command)));
  }

  /** Repeats a request until its reply has all that a tutorial shows of it. */
  public void untilReplyHas(String request, String shown) {
    until(request, reply -> assertHas(Json.MAPPER.readTree(reply), Json.MAPPER.readTree(shown)));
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

  /** Gives the output of a command that must succeed. An export holds for all later ones. */
  public String run(String command) throws IOException, InterruptedException {
    if (command.startsWith("export ")) {
      exports.append(command).append('\n');
      return "";
    }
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
