package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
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
}
