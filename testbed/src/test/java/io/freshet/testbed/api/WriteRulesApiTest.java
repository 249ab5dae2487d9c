package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.Change;
import io.freshet.client.FreshetClient;
import io.freshet.client.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Ids that are used again, corrections and new fields, as a client of a real node sees them. */
@Timeout(300)
class WriteRulesApiTest {
  private static final String OLD_TITLE =
      "{'title':'A kettle whose long title is stored apart from its row'}";

  @Test
  void eachRuleHoldsFromTheRequestToTheSearch(@TempDir Path folder) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(folder).nodes(1).yaml(Caller.YAML).jvmOptions("-Xmx512m").start()) {
      Caller node = new Caller(cluster.url(0));
      anIdIsUsedAgain(node, "seen", true);
      anIdIsUsedAgain(node, "missed", false);
      aTakedownBindsTheNewItem(node, cluster.url(0));
      aWrongValueIsCorrected(node);
      aSeqIsNotUsedTwice(node);
      aNewFieldIsFilled(node, folder);
    }
  }

  /**
   * @param deleteIsServed whether search sees the delete before the creation
   */
  private static void anIdIsUsedAgain(Caller node, String id, boolean deleteIsServed) {
    String add =
        "{'id':'"
            + id
            + "','group':'engagement','add':{'views':%d},'writer':'"
            + id
            + "','seq':%<d}";
    String delete = "{'id':'%s','delete':true,'version':2}".formatted(id);
    String score = put(id, "quality", 7, "{'score':0.5}");
    item(node, id, node.write(put(id, "catalog", 1, OLD_TITLE), score, add.formatted(50)));
    if (deleteIsServed) {
      assertThat(item(node, id, node.write(delete)).has("error")).isTrue();
    }
    String create = put(id, "catalog", 3, "{'title':'Toaster'}");
    Caller.Answer again =
        node.write(
            delete,
            create,
            create.replace("{'id'", "{'create':true,'id'"),
            delete,
            score,
            add.formatted(1));
    assertThat(again.outcomes().subList(1, 6))
        .containsExactly("deleted", "applied", "superseded", "superseded", "applied");
    assertThat(item(node, id, again).get("groups").toString().replace('"', '\''))
        .isEqualTo(
            "{'catalog':{'version':3,'fields':{'title':'Toaster'}},"
                + "'engagement':{'version':2,'fields':{'views':1}}}");
    assertThat(hits(node, "{'q':'toaster'}")).contains(id);
    assertThat(hits(node, "{'q':'kettle'}")).isEmpty();
    assertThat(hits(node, "{'filter':{'quality.score':0.5}}")).isEmpty();
    assertThat(node.command("explain", id).out()).contains("left quality at version 7");
  }

  private static void aTakedownBindsTheNewItem(Caller node, String url) {
    node.write(
        "{'id':'b','delete':true,'version':2}",
        put("b", "moderation", 4, "{'state':'taken_down'}"));
    assertThat(node.get("/v1/staging/b").json().get("groups")).isEmpty();
    try (FreshetClient client = FreshetClient.builder(url).build()) {
      client.write(Change.create("b", "catalog", Version.of(3), Map.of("title", "Reupload")));
    }
    assertThat(
            item(node, "b", node.write(put("b", "moderation", 3, "{'state':'ok'}"))).has("error"))
        .isTrue();
    assertThat(
            item(node, "b", node.write(put("b", "moderation", 5, "{'state':'ok'}"))).has("groups"))
        .isTrue();

    String create = "{'id':'b','group':'%s','version':9,'create':true,'fields':{}}";
    assertThat(node.write(create.formatted("quality")).outcomes()).containsExactly("invalid");
    assertThat(send(node, "bulk=old", create.formatted("catalog")).outcomes())
        .containsExactly("invalid");
  }

  private static void aWrongValueIsCorrected(Caller node) {
    node.write(put("c", "catalog", 1, "{'title':'Kite'}"));
    send(node, "bulk=bad", put("c", "quality", 106, "{'score':0}"));
    String corrected = put("c", "quality", 106, "{'score':0.9}");
    assertThat(send(node, "bulk=good", corrected).outcomes()).containsExactly("conflict");
    assertThat(quality(node, send(node, "bulk=good&correct=" + fence(node), corrected)))
        .isEqualTo("{'version':[106,1],'fields':{'score':0.9}}");

    send(node, "bulk=typo", put("c", "quality", 1070, "{'score':0.1}"));
    send(
        node,
        "bulk=free&replaces=1070&correct=" + fence(node),
        put("c", "quality", 107, "{'score':0.2}"));
    assertThat(quality(node, send(node, "bulk=next", put("c", "quality", 108, "{'score':0.8}"))))
        .isEqualTo("{'version':[1070,2],'fields':{'score':0.8}}");
    assertThat(node.get("/v1/staging/c").json().at("/groups/quality/source_version").asInt())
        .isEqualTo(108);
    assertThat(node.get("/v1/explain/c").json().at("/groups/quality/source_version").asInt())
        .isEqualTo(108);

    node.write(put("c", "quality", 109, "{'score':0.7}"));
    assertThat(send(node, "bulk=late&replaces=any&correct=" + fence(node), corrected).outcomes())
        .containsExactly("superseded");
    assertThat(send(node, "replaces=any", corrected).status()).isEqualTo(400);
    assertThat(send(node, "replaces=soon&correct=" + fence(node), corrected).status())
        .isEqualTo(400);
  }

  private static void aSeqIsNotUsedTwice(Caller node) {
    String add = "{'id':'c','group':'engagement','add':{'views':%d},'writer':'w','seq':1}";
    assertThat(node.write(add.formatted(1), add.formatted(1), add.formatted(500)).outcomes())
        .containsExactly("applied", "duplicate", "invalid");
  }

  private static void aNewFieldIsFilled(Caller node, Path folder) throws IOException {
    Path wider =
        Files.writeString(
            folder.resolve("wider.yaml"),
            Caller.YAML.replace("title: text", "title: text, likes: long"));
    assertThat(node.command("config", "apply", wider).exitCode()).isZero();
    Caller.Answer filled =
        send(node, "bulk=fill", put("c", "catalog", 1, "{'title':'Kite','likes':7}"));
    assertThat(item(node, "c", filled).at("/groups/catalog/version").toString()).isEqualTo("[1,1]");
    assertThat(hits(node, "{'filter':{'catalog.likes':7}}")).containsExactly("c");
  }

  private static Caller.Answer send(Caller node, String query, String line) {
    return node.send("POST", "/v1/changes?" + query, line);
  }

  private static String fence(Caller node) {
    return node.get("/v1/fence").json().get("fence").asString();
  }

  private static JsonNode item(Caller node, String id, Caller.Answer after) {
    return node.get("/v1/items/" + id + "?wait_for=" + after.token()).json();
  }

  private static String quality(Caller node, Caller.Answer after) {
    return item(node, "c", after).at("/groups/quality").toString().replace('"', '\'');
  }

  private static List<String> hits(Caller node, String query) {
    JsonNode hits = node.send("POST", "/v1/search", query).json().required("hits");
    return hits.valueStream().map(hit -> hit.get("id").asString()).toList();
  }
}
