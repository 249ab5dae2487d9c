package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.NodeProcess;
import io.freshet.cli.cluster.Ports;
import io.freshet.runtime.NodeId;
import io.freshet.testbed.api.Caller.Answer;
import io.freshet.testbed.api.Caller.Run;
import io.freshet.testbed.api.KeptFolders.Serving;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * A folder that a release left when it was killed under load, and that release's backup of the same
 * data, must give what the release gave.
 *
 * <p>To keep a release's, run this test on that release with {@code -Dfreshet.fixture=NAME}.
 */
@Timeout(300)
class KilledReleaseTest {
  private static final Path FIXTURES = Path.of("src/test/resources/killed-releases");
  private static final String DATA = "data";
  private static final String BACKUP = "backup";
  private static final String NODE_NAME = "node-name";
  private static final String APPLIED_LINES = "applied-lines";
  private static final String ANSWERS = "answers";

  @TempDir Path dir;
  private final EveryKindOfWrite writes = new EveryKindOfWrite();
  private final Queue<String> applied = new ConcurrentLinkedQueue<>();

  static List<Path> fixtures() throws IOException {
    return MoreFiles.listFiles(FIXTURES);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void folderOpensWhole(Path fixture) throws Exception {
    Path kept = KeptFolders.unpack(fixture, dir);
    NodeId name = new NodeId(Files.readString(kept.resolve(NODE_NAME)));
    try (Serving node = KeptFolders.serve(kept.resolve(DATA), name, EveryKindOfWrite.YAML)) {
      assertThat(answers(node.caller())).isEqualTo(Files.readAllLines(kept.resolve(ANSWERS)));
      assertResendsChangeNothing(kept, node.caller());
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void backupRestoresWhole(Path fixture) throws Exception {
    Path kept = KeptFolders.unpack(fixture, dir);
    NodeId name = new NodeId("restored.invalid:7500");
    try (Serving node = KeptFolders.serve(dir.resolve("new"), name, EveryKindOfWrite.YAML)) {
      succeed(node.caller().command("restore", kept.resolve(BACKUP)));
      assertThat(withoutRemadeVersions(answers(node.caller())))
          .isEqualTo(
              withoutRemadeVersions(atParentsVersions(Files.readAllLines(kept.resolve(ANSWERS)))));
      assertResendsChangeNothing(kept, node.caller());
    }
  }

  /** A restore makes derived and linked groups anew, from the present versions of their inputs. */
  private static List<String> withoutRemadeVersions(List<String> answers) {
    return answers.stream()
        .map(row -> row.replaceAll("(\"(tokens|creator)\":.\"version\":\\[)\\d+", "$1"))
        .toList();
  }

  /** A parent's equal value is not spread, but a restore copies it at its present version. */
  private static List<String> atParentsVersions(List<String> answers) {
    Pattern link = Pattern.compile("\"creator_id\":\"c(\\d+)\"");
    return answers.stream()
        .map(row -> {
          Matcher parent = link.matcher(row);
          if (!parent.find()) {
            return row;
          }
          String version =
              answers
                  .get(Integer.parseInt(parent.group(1)))
                  .replaceAll(".*\"version\":(\\d+).*", "$1");
          return row.replaceAll("(\"creator\":.\"version\":\\[\\d+),\\d+", "$1," + version);
        })
        .toList();
  }

  private static void assertResendsChangeNothing(Path kept, Caller node) throws IOException {
    List<String> lines = Files.readAllLines(kept.resolve(APPLIED_LINES));
    assertThat(lines).hasSizeGreaterThan(4000);
    lines.stream()
        .collect(Collectors.groupingBy(EveryKindOfWrite::targetOf))
        .forEach((target, some) ->
            assertThat(Set.copyOf(node.send("POST", target, String.join("\n", some)).outcomes()))
                .isSubsetOf("duplicate", "superseded", "deleted"));
  }

  /** Every row, every record, and the hits of some searches. */
  private static List<String> answers(Caller node) throws InterruptedException {
    List<String> answers = new ArrayList<>();
    for (int creator = 0; creator < EveryKindOfWrite.CREATORS; creator++) {
      answers.add(row(node.get("/v1/staging/c" + creator + "?group=creator")));
    }
    awaitSettled(node);
    for (int item = 0; item < EveryKindOfWrite.ITEMS; item++) {
      answers.add(row(node.get("/v1/staging/v" + item)));
      answers.add(row(node.get("/v1/items/v" + item)));
    }
    for (String word : EveryKindOfWrite.WORDS) {
      answers.add(hits(node, "'q':'" + word + "'"));
      answers.add(hits(node, "'filter':{'catalog.tags':'" + word + "'}"));
    }
    answers.add(hits(node, "'filter':{'quality.score':{'gte':0.5}}"));
    return answers;
  }

  /** Derivations, fan-outs and reads of parents go on after a start. */
  private static void awaitSettled(Caller node) throws InterruptedException {
    for (int item = 0; item < EveryKindOfWrite.ITEMS; item++) {
      while (node.get("/v1/staging/v" + item).json().at("/groups/tokens").has("owed")) {
        Thread.sleep(50);
      }
    }
    String parent = Caller.put("unlinked", "creator", System.currentTimeMillis(), "{}");
    String token = node.write(parent).token();
    assertThat(node.get("/v1/cut?timeout_ms=60000&wait_for=" + token).status()).isEqualTo(200);
    String fence = node.command("fence").out().strip();
    assertThat(node.get("/v1/cut?timeout_ms=60000&wait_for=" + fence).status()).isEqualTo(200);
  }

  private static String row(Answer answer) {
    JsonNode row = answer.json();
    return "%d %s %s %s"
        .formatted(answer.status(), row.path("id"), row.path("deleted"), row.path("groups"));
  }

  private static String hits(Caller node, String condition) {
    Answer answer = node.send("POST", "/v1/search", "{" + condition + ",'limit':400}");
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return condition + " " + new TreeSet<>(answer.json().get("hits").findValuesAsString("id"));
  }

  /**
   * An orderly stop leaves tables and a checkpoint. The kill leaves a log that is ahead of them.
   */
  @Test
  @EnabledIfSystemProperty(named = "freshet.fixture", matches = ".+")
  void record() throws Exception {
    Path kept = Files.createDirectory(dir.resolve("kept"));
    Ports ports = Ports.free(1);
    try (LocalCluster cluster =
        LocalCluster.builder(dir.resolve("cluster"))
            .nodes(1)
            .port(ports.first())
            .nodeFlags("--shards", "2")
            .yaml(EveryKindOfWrite.YAML)
            .start()) {
      Caller node = new Caller(cluster.url(0));
      loadUntil(2000, node);
      succeed(node.command("backup", kept.resolve(BACKUP)));
      cluster.stop();
      cluster.restart(0);
      cluster.awaitServing();
      try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int writer = 0; writer < 4; writer++) {
          writers.execute(() -> loadUntil(Integer.MAX_VALUE, node));
        }
        loadUntil(5000, node);
        cluster.kill(0);
      }
      Files.delete(NodeProcess.log(cluster.data(0)));
      KeptFolders.pack(cluster.data(0), dir.resolve(DATA));
      KeptFolders.unpack(dir.resolve(DATA), kept);
      cluster.restart(0);
      cluster.awaitServing();
      Files.write(kept.resolve(ANSWERS), answers(node));
      succeed(node.command("backup", kept.resolve(BACKUP)));
    }
    Files.writeString(kept.resolve(NODE_NAME), ports.peer(0));
    Files.write(kept.resolve(APPLIED_LINES), applied);
    KeptFolders.pack(kept, FIXTURES.resolve(System.getProperty("freshet.fixture") + ".zip"));
  }

  private void loadUntil(int appliedLines, Caller node) {
    while (applied.size() < appliedLines) {
      send(node, writes.live(40));
      send(node, writes.bulk(8));
    }
  }

  private void send(Caller node, List<String> lines) {
    String target = EveryKindOfWrite.targetOf(lines.getFirst());
    List<String> outcomes = node.send("POST", target, String.join("\n", lines)).outcomes();
    assertThat(outcomes).doesNotContain("invalid");
    for (int line = 0; line < lines.size(); line++) {
      if (outcomes.get(line).equals("applied")) {
        applied.add(lines.get(line));
      }
    }
  }

  private static void succeed(Run run) {
    assertThat(run.exitCode()).as(run.err()).isZero();
  }
}
