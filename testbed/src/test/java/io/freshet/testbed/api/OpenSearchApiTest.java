package io.freshet.testbed.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.FreshetClient;
import io.freshet.client.MergedReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Points from a file to a backup, and {@code /es} over two collections. */
class OpenSearchApiTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text, kind: keyword, size: long, place: geo_point}
      """;
  private static final String NEAR_VIENNA =
      "{'sort':{'_geo_distance':{'catalog.place':'48.2,16.4','unit':'km'}},'query':{'geo_distance':{'distance':'200km','catalog.place':'48.2,16.4'}}}";

  @TempDir private Path dir;

  private LocalCluster start(String name) throws IOException {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(1)
        .yaml(YAML)
        .jvmOptions("-Xmx512m")
        .start();
  }

  private static void succeeds(Caller.Run run) {
    assertThat(run.exitCode()).as(run.err()).isZero();
  }

  @Test
  void pointsAreImportedRestoredAndSearchedWithAnotherCollection() throws IOException {
    Path rows =
        Files.writeString(
            dir.resolve("rows.csv"),
            """
            id,title,kind,size,place
            graz,Bread in Graz,town,3,"{""lon"": 15.4, ""lat"": 47.1}"
            vienna,Bread in Vienna,city,20,"{""lat"": 48.2, ""lon"": 16.4}"
            oslo,Bread in Oslo,city,7,"{""lat"": 59.9, ""lon"": 10.7}"
            nowhere,Bread,town,1,
            """);
    try (LocalCluster cluster = start("old")) {
      Caller node = new Caller(cluster.url(0));
      succeeds(node.command("import", rows, "--group=catalog", "--version=1"));
      assertThat(
              node.write(Caller.put("pole", "catalog", 1, "{'place':{'lat':91,'lon':0}}")).body())
          .contains("invalid", "from -90 to 90");
      succeeds(node.command("backup", dir.resolve("backup")));
    }
    try (LocalCluster cluster = start("new")) {
      Caller node = new Caller(cluster.url(0));
      succeeds(node.command("restore", dir.resolve("backup")));
      JsonNode near = node.send("POST", "/es/default/_search", NEAR_VIENNA).json().at("/hits/hits");

      assertThat(near.findValuesAsString("_id")).containsExactly("vienna", "graz");
      assertThat(near.at("/1/sort/0").asDouble()).isBetween(143.0, 144.0);
      assertThat(near.at("/1/_source/catalog/place").toString())
          .isEqualTo("{\"lat\":47.1,\"lon\":15.4}");
      searchBesideChannels(node, cluster.url(0));
    }
  }

  private static void mergeWithTheJavaClient(String url) {
    try (FreshetClient client = FreshetClient.builder(url).build()) {
      List<?> searches =
          Stream.of("default", "channels")
              .map(name ->
                  Map.of(
                      "collection",
                      name,
                      "sort",
                      List.of("catalog.size:desc"),
                      "aggregations",
                      Map.of("sizes", Map.of("stats", "catalog.size"))))
              .toList();
      MergedReply merged = client.searchMerged(searches, MergedReply.By.SORT, 1, 2);

      assertThat(merged.hits())
          .map(hit -> hit.collection() + "/" + hit.id() + " " + hit.sortValues())
          .containsExactly("channels/graz [10]", "default/oslo [7]");
      assertThat(merged.results())
          .map(one -> requireNonNull(one.aggregations()).at("/sizes/sum").asInt())
          .containsExactly(31, 10);
    }
  }

  private void searchBesideChannels(Caller node, String url) throws IOException {
    Path yaml =
        Files.writeString(
            dir.resolve("channels.yaml"), YAML.replace("place: geo_point", "fans: long"));
    Caller channels = node.in("channels");
    succeeds(channels.command("config", "apply", yaml));
    String token =
        channels.load(
            Caller.put(
                "graz",
                "catalog",
                1,
                "{'title':'Bread channel','kind':'town','size':10,'fans':5}"));
    assertThat(
            node.get("/es/channels/_doc/graz?wait_for=" + token)
                .json()
                .at("/_source/catalog/fans")
                .asInt())
        .isEqualTo(5);

    JsonNode both =
        node.send(
                "POST",
                "/es/default,chan*/_search?from=1&size=3&sort=catalog.size:desc",
                "{'query':{'match':{'catalog.title':'bread'}},'aggs':{'kinds':{'terms':{'field':'catalog.kind'},'aggs':{'fans':{'sum':{'field':'catalog.fans'}}}}}}")
            .json();

    assertThat(both.at("/hits/total/value").asInt()).isEqualTo(5);
    assertThat(both.findValuesAsString("_index")).containsExactly("channels", "default", "default");
    assertThat(both.findValuesAsString("_id")).containsExactly("graz", "oslo", "graz");
    assertThat(both.at("/aggregations/kinds/buckets").toString().replace('"', '\''))
        .isEqualTo(
            "[{'key':'town','doc_count':3,'fans':{'value':5.0}},{'key':'city','doc_count':2,'fans':{'value':0.0}}]");
    mergeWithTheJavaClient(url);
    assertThat(node.get("/es/absent/_search").json().at("/error/type").asString())
        .isEqualTo("index_not_found_exception");
    assertThat(
            node.get("/es/default,absent/_count?ignore_unavailable=true")
                .json()
                .get("count")
                .asInt())
        .isEqualTo(4);
    assertThat(node.get("/es/_cat/indices").json().at("/error/reason").asString()).contains("_cat");
  }
}
