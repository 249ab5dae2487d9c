package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.FreshetClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Several collections in one cluster of three processes, as users reach them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class CollectionsTest {
  private static final String CHANNELS =
      """
      owner: profile
      groups:
        profile:
          fields: {name: text, followers: long}
        moderation:
          fields: {state: keyword}
          hide_when: {state: [taken_down]}
      """;

  private Path dir;
  private LocalCluster cluster;
  private Caller node;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    dir = folder;
    cluster =
        LocalCluster.builder(dir.resolve("cluster"))
            .yaml(Caller.YAML)
            .nodes(3)
            .jvmOptions("-Xmx384m")
            .start();
    node = new Caller(cluster.url(0));
    Files.writeString(dir.resolve("channels.yaml"), CHANNELS);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  private Caller make(String name) {
    Caller.Run run = node.in(name).command("config", "apply", dir.resolve("channels.yaml"));
    assertThat(run.exitCode()).as(run.err()).isZero();
    // A change of leader may have a gateway send a write twice, which is then answered as a
    // duplicate.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          JsonNode shard = node.in(name).get("/v1/status").json().at("/shards/0");
          return shard.path("leader").equals(shard.at("/staging/0"));
        });
    return node.in(name);
  }

  private static String channel(String id, String name, long followers) {
    return put(id, "profile", 1, "{'name':'%s','followers':%d}".formatted(name, followers));
  }

  private static JsonNode search(Caller caller, String body) {
    Caller.Answer answer = caller.send("POST", "/v1/search", body);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return answer.json();
  }

  private static List<String> ids(JsonNode reply) {
    return reply
        .path("hits")
        .valueStream()
        .map(hit ->
            (hit.has("collection") ? hit.path("collection").asString() + "/" : "")
                + hit.path("id").asString())
        .toList();
  }

  private static void awaitSearchable(Caller caller, String token) {
    assertThat(caller.get("/v1/cut?timeout_ms=60000&wait_for=" + token).status()).isEqualTo(200);
  }

  @Test
  void idsMayCollideAndNothingOfOneCollectionIsTakenByAnother() {
    Caller channels = make("apart");
    String ofVideos =
        node.load(
            put("x1", "catalog", 1, "{'title':'rye video'}"),
            put("x2", "catalog", 1, "{'title':'rye film'}"));
    String ofChannels =
        channels.load(
            channel("x1", "rye channel", 5),
            channel("x2", "rye fans", 6),
            channel("x3", "rye club", 7));
    awaitSearchable(node, ofVideos);
    awaitSearchable(channels, channels.load(put("x2", "moderation", 1, "{'state':'taken_down'}")));

    assertThat(ids(search(node, "{'q':'rye'}"))).containsExactlyInAnyOrder("x1", "x2");
    assertThat(ids(search(channels, "{'q':'rye'}"))).containsExactlyInAnyOrder("x1", "x3");
    assertThat(node.in("default").get("/v1/items/x1").body()).contains("rye video");
    assertThat(new Caller(cluster.url(2)).in("apart").get("/v1/items/x1").body())
        .contains("rye channel");
    assertThat(node.get("/v1/cut?wait_for=" + ofChannels).status()).isEqualTo(400);
    assertThat(channels.get("/v1/cut?wait_for=" + ofVideos).status()).isEqualTo(400);
    assertThat(channels.get("/v1/feed/notices?cursor=" + ofVideos).status()).isEqualTo(400);
    String videoCursor = search(node, "{'limit':1}").path("next").asString();
    String channelCursor = search(channels, "{'limit':1}").path("next").asString();
    assertThat(ids(search(channels, "{'after':'" + channelCursor + "'}"))).hasSize(1);
    assertThat(node.send("POST", "/v1/search", "{'after':'" + channelCursor + "'}").status())
        .isEqualTo(400);
    assertThat(channels.send("POST", "/v1/search", "{'after':'" + videoCursor + "'}").status())
        .isEqualTo(400);
    assertThat(channels.command("audit").out()).contains("Every search replica equals staging");
    assertThat(channels.command("explain", "x2").out()).contains("hidden");
    assertThat(node.command("collections").out()).contains("apart", "default");
    assertThat(node.get("/v1/status").json().path("collections").findValuesAsString("name"))
        .contains("apart");
    assertThat(node.get("/metrics").body())
        .containsPattern("freshet_items\\{collection=\"apart\"}")
        .containsPattern("(?m)^freshet_items ");
    try (FreshetClient client = FreshetClient.builder(cluster.url(1)).build()) {
      assertThat(client.collection("apart").item("x3")).isPresent();
      assertThat(client.item("x3")).isEmpty();
      assertThatThrownBy(() -> client.collection("aprat").item("x3")).hasMessageContaining("apart");
    }
  }

  @Test
  void refusedConfigurationMakesNoCollection() {
    assertThat(node.in("broken").send("PUT", "/v1/config", "owner: nobody").status())
        .isEqualTo(400);
    assertThat(node.in("Capitals").send("PUT", "/v1/config", CHANNELS).body())
        .contains("lower-case");
    assertThat(
            node.in("planned").command("config", "plan", dir.resolve("channels.yaml")).exitCode())
        .isZero();

    assertThat(node.get("/v1/collections").json().findValuesAsString("name"))
        .doesNotContain("broken", "Capitals", "planned");
    assertThat(node.in("planned").write(channel("a", "a", 1)).json().at("/error/code").asString())
        .isEqualTo("unknown_collection");
    assertThat(node.command("collections", "drop", "default", "--yes").err())
        .contains("cannot be dropped");
  }

  @Test
  void oneRequestSearchesSeveralAsPagesOrAsOneList() {
    awaitSearchable(
        make("left"),
        node.in("left")
            .load(channel("a", "oat", 9), channel("b", "oat", 5), channel("c", "oat", 4)));
    awaitSearchable(
        make("right"), node.in("right").load(channel("a", "oat", 7), channel("d", "oat", 6)));
    String both =
        "'searches':[{'collection':'left','sort':['profile.followers:desc'],'count':true},{'collection':'right','sort':['profile.followers:desc']}]";

    JsonNode pages = node.send("POST", "/v1/searches", "{" + both + "}").json();
    assertThat(pages.path("results").valueStream().map(CollectionsTest::ids))
        .containsExactly(List.of("a", "b", "c"), List.of("a", "d"));
    JsonNode byRank =
        node.send("POST", "/v1/searches", "{" + both + ",'merge':{'by':'rank'}}").json();
    assertThat(ids(byRank)).containsExactly("left/a", "right/a", "left/b", "right/d", "left/c");
    assertThat(byRank.at("/results/0/total").asInt()).isEqualTo(3);
    assertThat(
            ids(
                node.send(
                        "POST",
                        "/v1/searches",
                        "{" + both + ",'merge':{'by':'rank','offset':1,'limit':2}}")
                    .json()))
        .containsExactly("right/a", "left/b");
    assertThat(
            ids(node.send("POST", "/v1/searches", "{" + both + ",'merge':{'by':'sort'}}").json()))
        .containsExactly("left/a", "right/a", "right/d", "left/b", "left/c");
    assertThat(
            node.send(
                    "POST",
                    "/v1/searches",
                    "{" + both.replaceFirst("desc", "asc") + ",'merge':{'by':'sort'}}")
                .body())
        .contains("same types and directions");
    assertThat(
            node.in("right")
                .send("POST", "/v1/searches", "{'searches':[{'count':true}]}")
                .json()
                .at("/results/0/total")
                .asInt())
        .isEqualTo(2);
    assertThat(node.send("POST", "/v1/searches", "{" + both + ",'wait_for':'0.1'}").body())
        .contains("a token is of one collection");
    assertThat(
            node.send("POST", "/v1/searches", "{'searches':[{'collection':'nowhere'}]}").status())
        .isEqualTo(404);
  }

  @Test
  void droppingRemovesTheFilesAlsoOfANodeThatWasAwayAndALaterOneOfTheNameGetsNothing()
      throws IOException {
    Caller old = make("twice");
    String token = old.load(channel("a", "spelt", 1));
    awaitSearchable(old, token);
    String id = idOf("twice");
    await().atMost(Duration.ofMinutes(1)).until(() -> filesOf(id, 2).size() >= 2);
    Path backup = dir.resolve("of-twice");
    assertThat(old.command("backup", backup).exitCode()).isZero();
    assertThat(node.send("DELETE", "/v1/collections/twice", "").status()).isEqualTo(409);
    cluster.kill(2);
    try {
      drop("twice");
      make("twice");
    } finally {
      cluster.restart(2);
      cluster.awaitServing();
    }

    Caller again = node.in("twice");
    assertThat(idOf("twice")).isNotEqualTo(id);
    assertThat(again.get("/v1/cut?wait_for=" + token).status()).isEqualTo(400);
    assertThat(again.get("/v1/staging/a").status()).isEqualTo(404);
    for (int each : List.of(0, 1, 2)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(filesOf(id, each)).isEmpty());
    }
    awaitHealth();

    again.load(channel("b", "emmer", 1));
    Caller.Run second = again.command("backup", backup);
    assertThat(second.exitCode()).isZero();
    assertThat(second.out()).contains("still holds the dropped collection twice");
    assertThat(node.in("later").command("restore", backup, "--from", "twice").exitCode()).isZero();
    assertThat(
            node.in("earlier").command("restore", backup.resolve("collections/twice")).exitCode())
        .isZero();
    assertThat(ids(search(node.in("later"), "{}"))).containsExactly("b");
    assertThat(ids(search(node.in("earlier"), "{}"))).containsExactly("a");
  }

  private String idOf(String name) {
    return node.in(name).get("/v1/status").json().path("cluster").asString();
  }

  /** Its staging store, and its folder. */
  private List<Path> filesOf(String id, int index) throws IOException {
    Path own = cluster.data(index).resolve("collections/" + id.substring(id.indexOf("-c") + 2));
    try (Stream<Path> stores = Files.list(cluster.data(index).resolve("raft/stores"))) {
      return Stream.concat(
              stores.filter(store -> store.getFileName().toString().contains(id + ".")),
              Stream.of(own).filter(Files::exists))
          .toList();
    }
  }

  @Test
  void writeThatWaitedAtAFrozenNodeDoesNotReachALaterCollectionOfTheName() throws IOException {
    make("late");
    Caller frozen = new Caller(cluster.url(2)).in("late");
    awaitSearchable(frozen, frozen.load(channel("first", "kamut", 1)));
    byte[] line = channel("late", "kamut", 1).replace('\'', '"').getBytes(UTF_8);
    URI url = URI.create(cluster.url(2));
    String status;
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      cluster.pause(2);
      try {
        socket
            .getOutputStream()
            .write(
                "POST /v1/collections/late/changes HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n"
                    .formatted(line.length)
                    .getBytes(UTF_8));
        socket.getOutputStream().write(line);
        drop("late");
        make("late");
      } finally {
        cluster.resume(2);
      }
      status = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }

    assertThat(status).doesNotContain("200");
    assertThat(node.in("late").get("/v1/staging/late").status()).isEqualTo(404);
    awaitHealth();
  }

  @Test
  void noFileKeepsAWordOfADroppedOne() {
    Caller doomed = make("doomed");
    awaitSearchable(
        doomed,
        doomed.load(
            IntStream.range(0, 50)
                .mapToObj(i -> channel("d" + i, "zqxjkvword", i))
                .toArray(String[]::new)));
    assertThat(ids(search(doomed, "{'q':'zqxjkvword'}"))).isNotEmpty();
    await().ignoreExceptions().until(() -> !filesWith("zqxjkvword").isEmpty());

    drop("doomed");

    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(filesWith("zqxjkvword")).isEmpty());
  }

  private List<Path> filesWith(String word) throws IOException {
    List<Path> found = new ArrayList<>();
    for (int index = 0; index < cluster.size(); index++) {
      try (Stream<Path> files = Files.walk(cluster.data(index))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (Bytes.indexOf(Files.readAllBytes(file), word.getBytes(UTF_8)) >= 0) {
            found.add(file);
          }
        }
      }
    }
    return found;
  }

  /** The control group may be electing a leader, and a drop that timed out may have happened. */
  private void drop(String name) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            node.command("collections", "drop", name, "--yes").exitCode() == 0
                || node.in(name).get("/v1/config").status() == 404);
  }

  private void awaitHealth() {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(node.get("/v1/status").json().path("problems")).isEmpty());
  }

  @Test
  void oneIsSplitAndBackedUpAndRestoredBesideTheOthers() {
    Caller grown = make("grown");
    String[] lines =
        IntStream.range(0, 60).mapToObj(i -> channel("c" + i, "barley", i)).toArray(String[]::new);
    grown.load(lines);
    grown.load(put("c7", "moderation", 1, "{'state':'taken_down'}"));
    int ofDefault = node.get("/v1/status").json().path("shards").size();
    assertThat(grown.command("split", 2).exitCode()).isZero();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> grown.get("/v1/status").json().path("shards").size() == 2);
    assertThat(node.get("/v1/status").json().path("shards")).hasSize(ofDefault);
    Path backup = dir.resolve("backup");

    Caller.Run all = node.command("backup", backup);
    Caller.Run restored = node.in("copy").command("restore", backup, "--from", "grown");

    assertThat(all.exitCode()).as(all.err()).isZero();
    assertThat(node.command("restore", backup, "--list").out()).contains("default", "grown");
    assertThat(restored.exitCode()).as(restored.err()).isZero();
    for (Caller each : List.of(grown, node.in("copy"))) {
      assertThat(search(each, "{'q':'barley','count':true}").path("total").asInt()).isEqualTo(59);
    }
    assertThat(grown.command("restore", backup).err()).contains("has been written to");
  }
}
