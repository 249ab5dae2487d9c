package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.testbed.api.Caller.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class RebuildTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {year: keyword, shelf: keyword}
        extra:
          fields: {note: text}
        shelf:
          link: catalog.shelf
          fields: {name: text}
      """;
  private static final String NUMERIC = YAML.replace("year: keyword", "year: long");

  @TempDir Path folder;
  private LocalCluster cluster;
  private Caller node;

  @BeforeEach
  void start() throws IOException {
    cluster =
        LocalCluster.builder(folder.resolve("cluster"))
            .nodes(1)
            .yaml(YAML)
            .jvmOptions("-Xmx512m")
            .start();
    node = new Caller(cluster.url(0));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void storedValuesAreServedUnderTheNewRulesAndUnderTheOldAfterARollback() throws IOException {
    node.write(
        put("old", "catalog", 1, "{'year':'0999','shelf':'top'}"),
        put("new", "catalog", 1, "{'year':'2026'}"),
        put("old", "extra", 1, "{'note':'kept'}"),
        put("top", "shelf", 1, "{'name':'Top'}"));
    String strict =
        NUMERIC
            .substring(0, NUMERIC.indexOf("  extra:"))
            .replace(", shelf: keyword}", "}\n    hide_when: {year: 2026}");

    assertThat(apply(strict).out())
        .contains("change type of catalog.year to long (builds a second index)", "is in force");
    assertThat(search("{'filter':{'catalog.year':{'gt':5}}}"))
        .contains("\"year\":999")
        .doesNotContain("2026", "kept", "top");
    assertThat(node.write(put("old", "catalog", 1, "{'year':999}")).outcomes())
        .containsExactly("duplicate");

    assertThat(node.command("config", "rollback", "--yes").exitCode()).isZero();
    cluster.restart(0);
    cluster.awaitServing();
    assertThat(search("{'filter':{'catalog.shelf':'top'}}")).contains("\"0999\"", "kept", "Top");
    assertThat(node.get("/v1/items/new").status()).isEqualTo(200);
    assertThat(cluster.data(0).resolve("search").toFile().list()).hasSize(1);
  }

  @Test
  void aValueThatDoesNotFitStopsTheChangeWhetherOrNotItIsInTheSample() throws IOException {
    List<ItemId> ids = IntStream.range(0, 3000).mapToObj(i -> ItemId.of("v" + i)).sorted().toList();
    String last = ids.getLast().toString();
    node.write(put(last, "catalog", 1, "{'year':'unknown'}"));
    String example = "in item '" + last + "', catalog.year is 'unknown', which is no long";
    assertThat(apply(NUMERIC).err()).contains("nothing was applied", example);

    node.write(
        ids.stream()
            .limit(ids.size() - 1L)
            .map(id -> put(id.toString(), "catalog", 1, "{'year':'1'}"))
            .toArray(String[]::new));
    Run late = apply(NUMERIC);
    assertThat(late.exitCode()).isNotZero();
    assertThat(late.err()).contains("the change was not made", example);
    assertThat(node.get("/v1/config").json().at("/groups/catalog/fields/year").asString())
        .isEqualTo("keyword");
    assertThat(node.command("config", "cancel").err()).contains("no index is being built");

    node.write(put(last, "catalog", 2, "{'year':'2'}"));
    assertThat(apply(NUMERIC).exitCode()).isZero();
    assertThat(search("{'filter':{'catalog.year':{'gte':1}},'count':true}"))
        .contains("\"total\":3000");
  }

  @Test
  void aLargeValueThatConvertsToASmallOneOutlastsAChangeOfAnotherGroup() throws IOException {
    node.write(put("padded", "catalog", 1, "{'year':'" + "0".repeat(50) + "7'}"));
    assertThat(apply(NUMERIC).exitCode()).isZero();

    String token = node.write(put("padded", "extra", 1, "{'note':'later'}")).token();
    assertThat(node.get("/v1/items/padded?wait_for=" + token).body())
        .contains("later", "\"year\":7");
  }

  @Test
  void anotherAnalyzerReachesStoredTextAndOutlastsARestart() throws IOException {
    node.write(
        put("a", "catalog", 1, "{'year':'1'}"), put("a", "extra", 1, "{'note':'Baking loaves'}"));
    String baked = "{'q':'baked','count':true}";
    String english = YAML.replace("note: text", "note: {type: text, analyzer: english}");
    assertThat(apply(english.replace("english", "englsh")).err())
        .contains("did you mean 'english'");
    assertThat(search(baked)).contains("\"total\":0");

    assertThat(apply(english).out())
        .contains("change analyzer of extra.note (builds a second index)");
    assertThat(search(baked)).contains("\"total\":1");
    cluster.restart(0);
    cluster.awaitServing();
    assertThat(search(baked)).contains("\"total\":1");

    assertThat(node.command("config", "rollback").exitCode()).isZero();
    assertThat(search(baked)).contains("\"total\":0");
  }

  @Test
  void revealingHiddenItemsNeedsAYesAndARollbackHidesThemAgain() throws IOException {
    String moderated = YAML + "  verdict: {fields: {state: keyword}, hide_when: {state: [down]}}\n";
    assertThat(apply(moderated).exitCode()).isZero();
    // Nothing is hidden yet, but a takedown could come just before the switch.
    assertThat(apply(YAML).err()).contains("would reveal 0 hidden items", "--yes");
    assertThat(node.send("PUT", "/v1/config", YAML).status()).isEqualTo(409);
    assertThat(node.send("POST", "/v1/config/rollback", "").status()).isEqualTo(409);
    assertThat(node.send("POST", "/v1/config/plan", YAML).body()).contains("\"needs_yes\":true");
    for (String id : List.of("a", "b", "c")) {
      node.write(
          put(id, "catalog", 1, "{}"),
          put(id, "verdict", 1, id.equals("c") ? "{'state':'ok'}" : "{'state':'down'}"));
    }
    String renamed = moderated.replace("verdict", "ruling");
    for (String revealing : List.of(YAML, renamed, moderated.replace("[down]", "[gone]"))) {
      Run refused = apply(revealing);
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.err()).contains("would reveal 2 hidden items", "--yes");
      assertThat(node.send("PUT", "/v1/config", revealing).status()).isEqualTo(409);
    }
    assertThat(node.command("config", "rollback").err()).contains("would reveal 2 hidden items");
    assertThat(node.send("POST", "/v1/config/rollback", "").status()).isEqualTo(409);
    assertThat(search("{'count':true}")).contains("\"total\":1");

    Path file = Files.writeString(folder.resolve("renamed.yaml"), renamed);
    assertThat(node.command("config", "apply", file, "--yes").exitCode()).isZero();
    assertThat(search("{'count':true}")).contains("\"total\":3");
    assertThat(node.command("config", "rollback").err()).contains("would reveal 0 hidden items");
    assertThat(node.command("config", "rollback", "--yes").out()).contains("restore group verdict");
    assertThat(search("{'count':true}")).contains("\"total\":1", "\"ok\"");
  }

  @Test
  void whatADerivedGroupHidesIsHiddenOnceItIsAddedOrBroughtBack() throws Exception {
    String judged =
        YAML
            + "  words: {derive: {from: [extra.note], builtin: tokens}, fields: {all: keyword}, hide_when: {all: [gore]}}\n";
    for (String note : List.of("gore", "rye")) {
      node.write(put(note, "catalog", 1, "{}"), put(note, "extra", 1, "{'note':'" + note + "'}"));
    }
    node.write(put("blank", "catalog", 1, "{}"));
    assertThat(apply(judged).out()).contains("builds a second index", "is in force");
    assertThat(search("{}")).contains("blank").doesNotContain("gore");

    Path file = Files.writeString(folder.resolve("without.yaml"), YAML);
    assertThat(node.command("config", "apply", file, "--yes").exitCode()).isZero();
    assertThat(search("{}")).contains("gore", "rye");
    assertThat(node.command("config", "rollback").out())
        .contains("builds a second index", "is in force");
    assertThat(search("{}")).contains("blank").doesNotContain("gore");
    awaitItem("rye", body -> body.contains("\"all\":"));
  }

  @Test
  void theFeedGivesItsRecordsAgainUnderNewRules() throws IOException {
    node.write(put("a", "catalog", 1, "{'year':'1999'}"));
    String cursor = node.get("/v1/feed/records").json().get("cursor").asString();
    assertThat(
            apply(
                    YAML.replace(
                        "shelf: keyword}", "shelf: keyword}\n    hide_when: {year: ['1999']}"))
                .exitCode())
        .isZero();

    JsonNode page = node.get("/v1/feed/records?cursor=" + cursor).json();
    assertThat(page.findValuesAsString("visibility")).containsExactly("hidden");
    assertThat(
            node.get("/v1/feed/records?cursor=" + page.get("cursor").asString())
                .json()
                .get("entries"))
        .isEmpty();
  }

  @Test
  void noticesThatWereLeftOutWithTheirGroupComeOnceItIsBack() throws IOException {
    node.write(put("a", "catalog", 1, "{}"), put("a", "catalog", 2, "{}"));
    node.write(put("a", "extra", 1, "{'note':'old'}"), put("a", "extra", 2, "{'note':'new'}"));
    assertThat(apply(YAML.replace("  extra:\n    fields: {note: text}\n", "")).exitCode()).isZero();
    JsonNode without = node.get("/v1/feed/notices").json();
    assertThat(without.findValuesAsString("group")).contains("catalog").doesNotContain("extra");

    assertThat(node.command("config", "rollback", "--yes").exitCode()).isZero();
    JsonNode with = noticesAfter(without);

    assertThat(with.get("entries").toString())
        .contains("\"extra\",\"version\":2")
        .doesNotContain("\"version\":1");
    assertThat(noticesAfter(with).get("entries")).isEmpty();
  }

  private JsonNode noticesAfter(JsonNode page) {
    return node.get("/v1/feed/notices?cursor=" + page.get("cursor").asString()).json();
  }

  @Test
  @Timeout(60)
  void aLinkedGroupComesBackWithTheLinksThatChangedMeanwhile() throws Exception {
    node.write(
        put("top", "shelf", 1, "{'name':'Top'}"),
        put("low", "shelf", 1, "{'name':'Low'}"),
        put("stays", "catalog", 1, "{'shelf':'top'}"),
        put("moves", "catalog", 1, "{'shelf':'top'}"),
        put("leaves", "catalog", 1, "{'shelf':'top'}"),
        put("goes", "catalog", 1, "{'shelf':'top'}"));
    awaitItem("leaves", body -> body.contains("Top"));
    assertThat(apply(YAML.substring(0, YAML.indexOf("  shelf:\n"))).exitCode()).isZero();
    node.write(
        put("moves", "catalog", 2, "{'shelf':'low'}"),
        put("leaves", "catalog", 2, "{}"),
        "{'id':'goes','delete':true,'version':2}");

    assertThat(apply(YAML).out()).contains("restore group shelf");
    awaitItem("moves", body -> body.contains("Low"));
    awaitItem("leaves", body -> !body.contains("Top"));
    String token = node.write(put("top", "shelf", 2, "{'name':'Attic'}")).token();
    assertThat(search("{'q':'attic','count':true,'wait_for':'" + token + "'}"))
        .contains("stays", "\"total\":1");

    String renamed = node.write(put("top", "shelf", 3, "{'name':'Loft'}")).token();
    String all = node.get("/v1/fence").json().get("token").asString();
    assertThat(Fence.parse(all).covers(Fence.parse(renamed))).isTrue();
    assertThat(search("{'q':'loft','wait_for':'" + all + "'}")).contains("stays");
  }

  private void awaitItem(String id, Predicate<String> wanted) throws InterruptedException {
    while (!wanted.test(node.get("/v1/items/" + id).body())) {
      Thread.sleep(50);
    }
  }

  private Run apply(String yaml) throws IOException {
    return node.command("config", "apply", Files.writeString(folder.resolve("next.yaml"), yaml));
  }

  private String search(String body) {
    return node.send("POST", "/v1/search", body.replace('\'', '"')).body();
  }
}
