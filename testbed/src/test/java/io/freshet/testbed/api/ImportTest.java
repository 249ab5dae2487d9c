package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.testbed.api.Caller.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class ImportTest {
  private static LocalCluster cluster;
  private static Caller node;
  @TempDir Path folder;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster =
        LocalCluster.builder(dir)
            .nodes(1)
            .yaml(Caller.YAML)
            .nodeFlags("--shards=2")
            .jvmOptions("-Xmx512m")
            .start();
    node = new Caller(cluster.url(0));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void rowsAreSearchableOnReturnAndLoseToNewerLiveValues() throws IOException {
    node.write(put("live", "catalog", 9, "{'title':'newer'}"));
    Path parts = Files.createDirectory(folder.resolve("parts"));
    Files.writeString(parts.resolve("a.csv"), "id,v,title\nlive,8,older\nbad,x,y\n");
    Files.writeString(
        parts.resolve("b.jsonl"),
        "{\"id\":\"fresh\",\"v\":[1,2],\"title\":\"loaded\"}\n{\"id\":\"neg\",\"v\":-1}\n");
    Files.writeString(parts.resolve("_SUCCESS"), "done");
    Run run = node.command("import", parts, "--group", "catalog", "--version-column", "v");
    assertThat(run.exitCode()).isEqualTo(1);
    assertThat(run.out()).contains("4 rows: 1 applied, 2 invalid, 1 superseded");
    assertThat(run.err())
        .contains("a.csv: line 3: v: expected a number", "b.jsonl: line 2: \"version\"");
    assertThat(node.get("/v1/items/fresh").body()).contains("loaded");
    assertThat(node.get("/v1/items/live").body()).contains("newer");
  }

  @Test
  void oneFileFillsSeveralGroupsAndARowCountsByItsWorst() throws IOException {
    node.write(put("wide-newer", "quality", 9, "{'score':9}"));
    Path file =
        Files.writeString(
            folder.resolve("wide.csv"),
            """
            score,id,state,title
            1,wide-shown,ok,first
            x,wide-bad,ok,second
            3,wide-hidden,taken_down,third
            4,wide-newer,ok,fourth
            """);
    Run run = node.command("import", file, "--group=moderation,catalog,quality", "--version=2");

    assertThat(run.out()).contains("4 rows: 2 applied, 1 invalid, 1 superseded");
    assertThat(run.err()).contains("wide.csv: line 3: score");
    assertThat(node.get("/v1/items/wide-shown").body()).contains("first", "\"score\":1", "ok");
    assertThat(node.get("/v1/items/wide-newer").body()).contains("fourth", "\"score\":9");
    assertThat(node.get("/v1/items/wide-hidden").status()).isEqualTo(404);
    assertThat(node.get("/v1/staging/wide-bad").status()).isEqualTo(404);
    assertThat(node.command("import", file, "--group=catalog,catalog", "--version=2").err())
        .contains("both have a field title");
    assertThat(node.command("import", file, "--group=catalog,engagement", "--version=2").err())
        .contains("numbered by staging");
    assertThat(
            node.command("import", file, "--group=catalog,quality", "--version=2", "--complete")
                .err())
        .contains("only one with --complete");
  }

  @Test
  void takedownHidesInAnyCaseAndWithPadding() throws IOException {
    node.write(put("padded", "catalog", 1, "{'title':'hidden'}"));
    Path file = Files.writeString(folder.resolve("a.csv"), "id,state\npadded,\"Taken_Down  \"\n");
    assertThat(node.command("import", file, "--group=moderation", "--version=1").exitCode())
        .isZero();
    assertThat(
            node.get("/v1/staging/padded").json().at("/groups/moderation/fields/state").asString())
        .isEqualTo("taken_down");
    assertThat(node.get("/v1/items/padded").status()).isEqualTo(404);
  }

  @Test
  void asOfImportKeepsWritesMadeAfterItsFence() throws IOException {
    String add = "{'id':'%s','group':'engagement','add':{'views':1},'writer':'w','seq':%d}";
    node.write(add.formatted("before", 1));
    String fence = node.command("fence").out().strip();
    node.write(add.formatted("after", 2));
    Path file = Files.writeString(folder.resolve("views.csv"), "id,views\nbefore,50\nafter,50\n");
    assertThat(node.command("import", file, "--group", "engagement", "--as-of", fence).exitCode())
        .isZero();
    assertThat(node.get("/v1/staging/before").json().at("/groups/engagement/fields/views").asInt())
        .isEqualTo(50);
    assertThat(node.get("/v1/staging/after").json().at("/groups/engagement/fields/views").asInt())
        .isEqualTo(1);
  }

  @Test
  void conflictUnderAFenceIsToldToTakeANewOne() throws IOException {
    Path bad = Files.writeString(folder.resolve("bad.csv"), "id,views\nrefenced,1\n");
    Path good = Files.writeString(folder.resolve("good.csv"), "id,views\nrefenced,22\n");
    String asOf = "--as-of=" + node.command("fence").out().strip();
    assertThat(node.command("import", bad, "--group=engagement", asOf).exitCode()).isZero();
    assertThat(node.command("import", good, "--group=engagement", asOf).err())
        .contains("new fence")
        .doesNotContain("--correct");
    assertThat(node.command("import", good, "--group=engagement", asOf, "--correct").err())
        .contains("new fence");
  }

  @Test
  void jobWithoutAnOrderAgainstLiveWritesIsRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("views.csv"), "id,views\nx,50\n");
    assertThat(node.command("import", file, "--group", "engagement").err())
        .contains("exactly one of --version");
    assertThat(node.command("import", file, "--group", "engagement", "--version", "3").err())
        .contains("takes --as-of");
    assertThat(node.command("import", file, "--group", "qualty", "--version", "3").err())
        .contains("did you mean 'quality'");
  }

  @Test
  void cancelledJobStopsAndTheSameCommandFinishesIt() throws Exception {
    int rows = 300_000;
    Path file = folder.resolve("many.csv");
    Files.write(
        file,
        Stream.concat(
                Stream.of("id,title"),
                IntStream.range(0, rows).mapToObj(row -> "row" + row + ",resumable"))
            .toList());
    Supplier<Run> command =
        () -> node.command("import", file, "--group", "catalog", "--version", "1", "--json");
    CompletableFuture<Run> first =
        CompletableFuture.supplyAsync(command, Thread::startVirtualThread);
    JsonNode job;
    do {
      job = node.get("/v1/jobs").json().at("/jobs/0");
    } while (!job.path("input").asString("").endsWith("many.csv"));
    assertThat(node.command("jobs", "cancel", job.get("name").asString()).exitCode()).isZero();
    assertThat(first.join().err()).contains("the job was cancelled");
    JsonNode cancelled = node.get("/v1/jobs/" + job.get("name").asString()).json();
    assertThat(cancelled.get("state").asString()).isEqualTo("cancelled");
    String fence = node.command("fence").out().strip();
    String all = "{'q':'resumable','count':true,'timeout_ms':30000,'wait_for':'" + fence + "'}";
    assertThat(cancelled.get("rows").asInt())
        .isBetween(1, rows - 1)
        .isEqualTo(node.send("POST", "/v1/search", all).json().get("total").asInt());

    Run second = command.get();
    assertThat(second.err()).contains("Resuming job");
    assertThat(Json.MAPPER.readTree(second.out()).get("rows").asInt()).isEqualTo(rows);
    assertThat(
            node.send("POST", "/v1/search", "{'q':'resumable','count':true,'timeout_ms':30000}")
                .json()
                .get("total")
                .asInt())
        .isEqualTo(rows);
  }

  @Test
  void importWhoseRowsAllLoseFailsButOneRunTwiceDoesNot() throws IOException {
    Path file = Files.writeString(folder.resolve("late.csv"), "id,score\nlate,0.5\n");
    assertThat(importScores(file, 9).exitCode()).isZero();
    assertThat(importScores(file, 9).exitCode()).isZero();
    Run late = importScores(file, 8);
    assertThat(late.exitCode()).isEqualTo(1);
    assertThat(late.err()).contains("at version 9");
  }

  @Test
  void correctionReplacesABadFileOrAMistypedVersionButNeverTheStream() throws IOException {
    Path bad = Files.writeString(folder.resolve("bad.csv"), "id,score\nfix,0.0\nlive-fix,0.0\n");
    Path good = Files.writeString(folder.resolve("good.csv"), "id,score\nfix,0.9\nlive-fix,0.9\n");
    node.write(put("fix", "catalog", 1, "{}"), put("live-fix", "catalog", 1, "{}"));
    node.write(put("live-fix", "quality", 100, "{'score':0.7}"));
    assertThat(importScores(bad, 100).exitCode()).isZero();
    Run refused = importScores(good, 100);
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.err()).contains("--correct");
    assertThat(importScores(good, 100, "--correct").exitCode()).isZero();
    assertThat(node.get("/v1/items/fix").body()).contains("[100,1]", "0.9");
    assertThat(node.get("/v1/items/live-fix").body()).contains("0.7");

    assertThat(importScores(bad, 1010).exitCode()).isZero();
    assertThat(importScores(good, 102).err()).contains("at version 1010", "--replaces");
    assertThat(importScores(good, 102, "--replaces=1010").exitCode()).isZero();
    assertThat(node.get("/v1/items/fix").body()).contains("[1010,1]", "0.9");
    assertThat(importScores(bad, 103).exitCode()).isZero();
    assertThat(node.get("/v1/items/fix").body()).contains("[1010,2]").doesNotContain("0.9");
  }

  @Test
  void jobThatStopsOnAnErrorHasFailed() throws IOException {
    Path parts = Files.createDirectory(folder.resolve("broken"));
    Files.writeString(parts.resolve("a.csv"), "id,score\nsound,0.5\n");
    Files.writeString(parts.resolve("b.csv"), "id,score\ntorn,\"0.5\n");
    assertThat(importScores(parts, 1).exitCode()).isEqualTo(2);
    JsonNode job = node.get("/v1/jobs").json().at("/jobs/0");
    assertThat(job.get("state").asString()).isEqualTo("failed");
    assertThat(job.get("error").asString()).contains("b.csv", "quotes");
  }

  @Test
  void partWithoutRowsIsLeftOutThoughItIsPacked() throws IOException {
    Path parts = Files.createDirectory(folder.resolve("packed"));
    Files.writeString(parts.resolve("a.csv"), "id,score\npacked,0.5\n");
    new GZIPOutputStream(Files.newOutputStream(parts.resolve("b.jsonl.gz"))).close();
    Files.writeString(parts.resolve("c.csv"), "\uFEFF\r\n");
    assertThat(importScores(parts, 1).out()).contains("1 rows: 1 applied");
  }

  @Test
  void jobStartsOverUnderAnotherConfiguration() throws IOException {
    Path parts = Files.createDirectory(folder.resolve("again"));
    Files.writeString(parts.resolve("a.csv"), "id,score\nagain,0.5\n");
    Files.writeString(parts.resolve("b.csv"), "id,score\ntorn,\"0.5\n");
    importScores(parts, 1);
    assertThat(importScores(parts, 1).err()).contains("Resuming job");
    Path wider =
        Files.writeString(
            folder.resolve("wider.yaml"),
            Caller.YAML.replace("groups:\n", "groups:\n  notes: {fields: {note: text}}\n"));
    assertThat(node.command("config", "apply", wider).exitCode()).isZero();
    assertThat(importScores(parts, 1).err())
        .doesNotContain("Resuming job")
        .contains("The 1 rows before that were sent");
  }

  @Test
  void exportCannotBeatTheValuesOfAConnector() throws IOException {
    // The node lacks the source role, so no connector runs.
    String yaml =
        Caller.YAML
            + """
            sources:
              db: {type: postgres, url: "postgresql://db.invalid/shop", tables: [{table: v, group: catalog}]}
              scores: {type: kafka, brokers: "broker.invalid:9092", topic: scores, group: quality}
            """;
    Path file = Files.writeString(folder.resolve("old.csv"), "id,v,title,score\na,3,old,0.5\n");
    try (LocalCluster fed =
        LocalCluster.builder(folder.resolve("fed"))
            .nodes(1)
            .yaml(yaml)
            .nodeFlags("--roles=control,staging,assembler,search,gateway")
            .jvmOptions("-Xmx512m")
            .start()) {
      Caller gateway = new Caller(fed.url(0));
      assertThat(gateway.command("import", file, "--group=catalog", "--version-column=v").err())
          .contains("filled from PostgreSQL");
      assertThat(
              gateway
                  .send("POST", "/v1/changes?bulk=old", put("a", "catalog", 99, "{}"))
                  .outcomes())
          .containsExactly("invalid");
      assertThat(gateway.command("import", file, "--group=quality", "--version=20260301").err())
          .contains("could beat newer values");
      assertThat(gateway.get("/v1/staging/a").status()).isEqualTo(404);
      assertThat(
              gateway.command("import", file, "--group=quality", "--version-column=v").exitCode())
          .isZero();
    }
  }

  private static Run importScores(Path file, long version, String... flags) {
    return node.command(
        Stream.concat(
                Stream.of("import", file, "--group=quality", "--version=" + version),
                Stream.of(flags))
            .toArray());
  }

  @Test
  void draftedConfigurationMatchesItsSample() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("sample.csv"), "ID;Video Title;2nd score\na;Rye at home;0,5\n");
    Configuration draft = Configuration.parse(Caller.freshet("init", file.toString()).out());
    assertThat(
            draft.group("catalog").fields().stream()
                .map(field -> field.name() + ":" + field.type().label()))
        .containsExactly("video_title:text", "_2nd_score:double");
  }
}
