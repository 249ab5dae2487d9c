package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class ExplainTest {
  @Test
  void tellsEachGroupsVersionsItsDebtAndWhyTheItemIsHidden(@TempDir Path folder)
      throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(folder).nodes(1).yaml(Caller.YAML).jvmOptions("-Xmx512m").start()) {
      Caller node = new Caller(cluster.url(0));
      Instant before = Instant.now().minusSeconds(1);
      String token =
          node.write(
                  put("a b", "catalog", 7, "{'title':'Sourdough'}"),
                  put("a b", "moderation", 2, "{'state':'taken_down'}"),
                  put("a b", "quality", 3, "{'score':0.5}"),
                  "{'id':'a b','group':'quality','announce':9}",
                  "{'id':'gone','delete':true,'version':4}")
              .token();
      assertThat(node.send("POST", "/v1/search", "{'wait_for':'" + token + "'}").status())
          .isEqualTo(200);

      JsonNode item = node.get("/v1/explain/a%20b").json();
      assertThat(item.get("served").asString()).isEqualTo("hidden");
      assertThat(item.at("/groups/catalog").toString())
          .contains("\"announced\":7,\"staged\":7,\"served\":7,\"arrived\":\"live\"");
      assertThat(Instant.parse(item.at("/groups/catalog/changed_at").asString()))
          .isBetween(before, Instant.now());
      assertThat(item.at("/groups/quality").toString())
          .contains("\"announced\":9,\"staged\":3,", "\"waits_for\":\"source\"")
          .doesNotContain("served");
      assertThat(item.at("/groups/engagement")).isEmpty();

      assertThat(node.command("explain", "a b").out())
          .contains("hidden because it matches the hide_when of moderation")
          .containsPattern("quality +9 +3 +- +live");
      assertThat(node.command("explain", "gone").out()).contains("deleted at version 4");
      assertThat(node.command("explain", "never", "--json").out())
          .contains("\"staged\":\"absent\",\"served\":\"absent\"");
    }
  }

  @Test
  void tellsWhatAnItemHasInheritedAndAnOperatorReleasesIt(@TempDir Path folder) throws IOException {
    String yaml =
        """
        owner: catalog
        serve: {until: rights.ends}
        groups:
          catalog: {fields: {title: text}}
          rights: {fields: {ends: timestamp, holder: keyword}}
          credits: {many: true, fields: {creator: keyword}}
          creator: {link: credits.creator, fields: {banned: boolean}, hide_when: {banned: true}}
          moderation: {fields: {state: keyword}, hide_when: {state: [taken_down]}}
        """;
    String expiry =
        "{'id':'expired','group':'rights','life':1,'version':3,'fields':{'ends':'2001-01-01T00:00:00Z','holder':'x'}}";
    try (LocalCluster cluster =
        LocalCluster.builder(folder).nodes(1).yaml(yaml).jvmOptions("-Xmx512m").start()) {
      Caller node = new Caller(cluster.url(0));
      node.write(
          put("ada", "creator", 1, "{'banned':true}"),
          expiry,
          "{'id':'unread','group':'rights','life':1,'announce':3}",
          "{'id':'banned','group':'credits','life':1,'version':3,'children':{'a':{'creator':'ada'}}}",
          "{'id':'down','group':'moderation','life':1,'version':3,'fields':{'state':'taken_down'}}");
      String token = "";
      for (String id : List.of("expired", "unread", "banned", "down")) {
        token =
            node.write(
                    "{'id':'%s','group':'catalog','life':1,'version':1,'fields':{}}".formatted(id),
                    "{'id':'%s','group':'catalog','life':2,'version':1,'fields':{}}".formatted(id))
                .token();
        assertThat(node.get("/v1/items/" + id + "?wait_for=" + token).status()).isEqualTo(404);
      }

      assertThat(node.command("explain", "expired").out())
          .contains("inherited ends=2001-01-01T00:00:00Z in rights", "freshet release");
      assertThat(node.get("/v1/explain/unread").json().at("/groups/rights/inherited").toString())
          .isEqualTo("{\"unread\":true}");
      assertThat(node.get("/v1/explain/banned").json().at("/groups/credits/inherited").toString())
          .contains("creator", "ada");
      assertThat(node.command("explain", "down").out()).contains("at a version above 3");

      assertThat(statusAfterRelease(node, "expired", "rights")).isEqualTo(200);
      assertThat(statusAfterRelease(node, "unread", "rights")).isEqualTo(200);
      assertThat(statusAfterRelease(node, "banned", "credits")).isEqualTo(200);
      assertThat(statusAfterRelease(node, "down", "moderation")).isEqualTo(404);

      token = node.write(expiry).token();
      assertThat(node.get("/v1/items/expired?wait_for=" + token).status())
          .as("after a late copy")
          .isEqualTo(200);
      assertThat(node.command("release", "expired", "--group", "rights").out())
          .contains("nothing in rights");
      assertThat(node.command("release", "banned", "--group", "creator").err())
          .contains("names the group to release");
      assertThat(node.send("POST", "/v1/release/banned?group=credit", "").body())
          .contains("credits");
      assertThat(node.send("POST", "/v1/release/banned", "").status()).isEqualTo(400);
    }
  }

  private static int statusAfterRelease(Caller node, String id, String group) {
    JsonNode reply = node.send("POST", "/v1/release/%s?group=%s".formatted(id, group), "").json();
    return node.get("/v1/items/%s?wait_for=%s".formatted(id, reply.get("token").asString()))
        .status();
  }
}
