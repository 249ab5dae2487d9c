package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.api.Caller.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Each test sweeps a group of its own. */
@Timeout(300)
class CompleteImportTest {
  private static LocalCluster cluster;
  private static Caller node;
  @TempDir Path folder;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster =
        LocalCluster.builder(dir)
            .nodes(1)
            .yaml(
                Caller.YAML
                    + "  rank: {fields: {rank: long}}\n  nightly: {fields: {stars: long}}\n"
                    + "  daily: {fields: {day: long}}\n  counted: {versions: staging, fields: {n: long}}\n")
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
  void withdrawsWhatItLacksAndAsksAboutOtherWritersValues() throws IOException {
    String rows = "id,v,title\na,1,x\nb,1,x\nc,1,x\n";
    load("catalog", rows + "gone,1,x\n", "--version-column=v");
    node.write(put("by-hand", "catalog", 1, "{}"), put("c", "catalog", 2, "{}"));
    String fence = fence("--fence");
    node.write(put("newer", "catalog", 1, "{}"));

    Run asked = load("catalog", rows, "--version-column=v", "--complete", fence);
    assertThat(asked.exitCode()).isOne();
    assertThat(asked.err()).contains("also lacks 1", "--yes");
    assertThat(served("a", "c", "gone", "by-hand")).containsExactly("a", "c", "by-hand");

    Run approved = load("catalog", rows, "--version-column=v", "--complete", fence, "--yes");
    assertThat(approved.exitCode()).isZero();
    assertThat(approved.err()).contains("Resuming", "Withdrew 1 ");
    assertThat(served("a", "c", "by-hand", "newer")).containsExactly("a", "c", "newer");

    load("catalog", rows + "gone,1,x\n", "--version-column=v", "--complete", fence);
    assertThat(served("gone")).as("after an old export").isEmpty();
    load(
        "catalog",
        rows + "gone,1,x\nnewer,1,\n",
        "--version-column=v",
        "--complete",
        fence("--fence"));
    assertThat(served("gone", "newer")).hasSize(2);

    node.write(put("after-export", "catalog", 1, "{}"));
    assertThat(load("catalog", rows, "--version-column=v", "--complete", "--yes").err())
        .as("a file from before the last import")
        .contains("nothing was withdrawn", "--fence");
    assertThat(served("gone")).hasSize(1);
    assertThat(load("catalog", rows + "a,1,x\n", "--version-column=v", "--complete", "--yes").err())
        .contains("a request or a connector", "may be newer", "--fence");
    assertThat(served("after-export")).hasSize(1);

    String misspelt = rows.replace(",1,", ".0,1,") + "d.0,1,x\ne.0,1,x\nf.0,1,x\n";
    for (int run = 0; run < 2; run++) {
      assertThat(load("catalog", misspelt, "--version-column=v", "--complete").err())
          .contains("nothing was withdrawn");
    }
    assertThat(served("a", "b", "c")).hasSize(3);
    expectMisspeltIdsOfAnotherGroupToAskEachNight();
  }

  private void expectMisspeltIdsOfAnotherGroupToAskEachNight() throws IOException {
    load("nightly", "id,stars\na,1\nb,1\n", "--version=1");
    for (int night = 2; night <= 3; night++) {
      assertThat(load("nightly", "id,stars\nA,1\nB,1\n", "--version=" + night, "--complete").err())
          .contains("nothing was withdrawn");
    }
    assertThat(fields("a", "nightly")).isNotEmpty();
  }

  @Test
  void badRowOrTheLackOfMostRowsWithdrawsNothing() throws IOException {
    load("quality", "id,score\nq1,1\nq2,1\nq3,1\n", "--version=1");
    Run bad = load("quality", "id,score\nq1,1\nq2,1\nq3,x\n", "--version=2", "--complete", "--yes");
    assertThat(bad.err()).contains("Nothing was withdrawn");
    assertThat(load("quality", "id,score\nq1,1\n", "--version=3", "--complete").err())
        .contains("lacks 2 of the group's 3");
    assertThat(fields("q3", "quality")).isNotEmpty();
  }

  @Test
  void liftsNoTakedown() throws IOException {
    load("moderation", "id,state\nm1,ok\nm2,ok\nm3,taken_down\n", "--version=1");
    assertThat(load("moderation", "id,state\nm1,ok\n", "--version=2", "--complete", "--yes").err())
        .contains("1 takedowns");
    assertThat(fields("m2", "moderation")).isEmpty();
    assertThat(fields("m3", "moderation").toString()).contains("taken_down");
  }

  @Test
  void sweepsAGroupThatStagingNumbers() throws IOException {
    load("engagement", "id,views\ne1,1\ne2,1\n", fence("--as-of"));
    String asOf = fence("--as-of");
    node.write("{'id':'e3','group':'engagement','add':{'views':1},'writer':'w','seq':1}");
    assertThat(load("engagement", "id,views\ne1,1\n", asOf, "--complete").exitCode()).isZero();
    assertThat(Stream.of("e1", "e2", "e3").map(id -> fields(id, "engagement").size()))
        .containsExactly(1, 0, 1);
  }

  @Test
  void overlappingImportsCountInTheOrderOfTheirExports() throws IOException {
    load("counted", "id,n\na,0\nback,0\ngone,0\n", fence("--as-of"));
    String first = fence("--as-of");
    load("daily", "id,day\na,1\nback,1\ngone,1\n", "--version=1");
    String second = fence("--as-of");
    load("counted", "id,n\na,1\ngone,1\n", first, "--complete");
    load("counted", "id,n\na,2\nback,2\n", second, "--complete");
    load("daily", "id,day\na,3\nback,3\n", "--version=3", "--complete");
    load("daily", "id,day\ngone,2\n", "--version=2");

    assertThat(
            List.of(fields("back", "counted"), fields("gone", "counted"), fields("gone", "daily")))
        .map(JsonNode::size)
        .containsExactly(1, 0, 0);
    load("daily", "id,day\ngone,3\n", "--version=3");
    assertThat(fields("gone", "daily")).isNotEmpty();
  }

  @Test
  void marksOutlastASplit() {
    int count = 24_000;
    List<String> rows =
        IntStream.range(0, count).mapToObj(row -> put("r" + row, "rank", 1, "{'rank':1}")).toList();
    sendBulk("", rows);
    String reload =
        "&reload=" + node.send("POST", "/v1/reloads", "").json().get("reload").asString();
    sendBulk(reload, rows.subList(100, count));
    assertThat(missingRanks(reload)).isEqualTo(100);

    assertThat(node.command("split", "3").exitCode()).isZero();
    await().atMost(Duration.ofMinutes(2)).until(() -> fence("").contains("_2."));
    assertThat(missingRanks(reload)).isEqualTo(100);
  }

  private static void sendBulk(String query, List<String> rows) {
    for (List<String> some : Lists.partition(rows, 2000)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              node.send("POST", "/v1/changes?bulk=ranks" + query, String.join("\n", some)).status()
                  == 200);
    }
  }

  private static int missingRanks(String reload) {
    int missing = 0;
    for (String cursor = "0."; cursor != null; ) {
      JsonNode page =
          node.send("POST", "/v1/sweep?group=rank&cursor=" + cursor + reload, "").json();
      missing += page.get("missing_imported").asInt();
      cursor = page.path("cursor").stringValue(null);
    }
    return missing;
  }

  /** The same rows stay the same file, as a job that is run again needs. */
  private Run load(String group, String rows, String... flags) throws IOException {
    Path file = folder.resolve(Integer.toHexString(rows.hashCode()) + ".csv");
    if (!Files.exists(file)) {
      Files.writeString(file, rows);
    }
    return node.command(
        Stream.concat(Stream.of("import", file, "--group=" + group), Stream.of(flags)).toArray());
  }

  private static String fence(String flag) {
    return flag + "=" + node.command("fence").out().strip();
  }

  private static List<String> served(String... ids) {
    return Stream.of(ids).filter(id -> node.get("/v1/items/" + id).status() == 200).toList();
  }

  private static JsonNode fields(String id, String group) {
    return node.get("/v1/staging/" + id).json().at("/groups/" + group + "/fields");
  }
}
