package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.testbed.api.Caller.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Several searches in one request, and what replies and the log say of a search's time. */
@Timeout(300)
class SearchRepliesTest {
  private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String PARENT = "00-" + TRACE + "-00f067aa0ba902b7-01";

  private static LocalCluster cluster;
  private static Caller node;
  private static String token;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster =
        LocalCluster.builder(dir)
            .nodes(1)
            .yaml(Caller.YAML)
            .jvmOptions("-Xmx256m", "-Dfreshet.slowSearchMillis=0")
            .start();
    node = new Caller(cluster.url(0));
    token =
        node.write(
                put("a", "catalog", 1, "{'title':'rye'}"),
                put("b", "catalog", 1, "{'title':'oat'}"))
            .token();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void severalSearchesAreAnsweredInOrderAtOneCut() {
    JsonNode results =
        searches("{'searches':[{'q':'oat'},{'q':'x'},{'q':'rye'}],'wait_for':'" + token + "'}")
            .json()
            .get("results");
    assertThat(results.valueStream().map(result -> result.findValuesAsString("id")))
        .containsExactly(List.of("b"), List.of(), List.of("a"));
    assertThat(results.findValuesAsString("cut")).containsOnly(results.at("/0/cut").asString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          {} | 'searches' is missing
          [] | expected a JSON object
          {'searches':{}} | searches: expected an array of searches
          {'searches':[],'q':'a'} | unknown key 'q'
          {'searches':[{},7]} | searches[1]: expected a JSON object
          {'searches':[{},{'limit':-1}]} | searches[1]: limit: expected a number from 0
          {'searches':[{'max_lag_ms':0}]} | max_lag_ms must be a whole number
          """)
  void oneBadSearchRefusesThemAll(String body, String message) {
    Answer answer = searches(body);
    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.json().at("/error/message").asString()).contains(message);
  }

  @Test
  void tooManySearchesAreRefused() {
    assertThat(searches("{'searches':[" + "{},".repeat(32) + "{}]}").body())
        .contains("at most 32 entries");
  }

  @Test
  void everyReplyHasItsTimeAndTheIdOfItsTrace() {
    for (String path : List.of("/v1/search", "/v1/searches", "/v1/changes", "/nowhere")) {
      Answer answer = node.send("POST", path, "", "traceparent", PARENT);
      assertThat(answer.headers().firstValue("X-Request-Id")).contains(TRACE);
      assertThat(answer.headers().firstValue("Server-Timing").orElseThrow())
          .matches("total;dur=[0-9.]+");
    }
    assertThat(idUnder(PARENT)).isEqualTo(TRACE);
    assertThat(idUnder("01" + PARENT.substring(2) + "-more")).isEqualTo(TRACE);
    assertThat(
            Stream.of(
                    PARENT + "-more",
                    "ff" + PARENT.substring(2),
                    PARENT.replace('a', 'A'),
                    PARENT.replace(TRACE, "0".repeat(32)),
                    PARENT.replace("00f067aa0ba902b7", "0".repeat(16)),
                    "soon")
                .map(SearchRepliesTest::idUnder))
        .doesNotContain(TRACE, "0".repeat(32))
        .doesNotHaveDuplicates();
  }

  @Test
  void theStagesOfAProfileAddUpToTheTime() {
    assertThat(node.send("POST", "/v1/search", "{'q':'rye'}").json().has("profile")).isFalse();
    JsonNode reply = node.send("POST", "/v1/search", "{'q':'rye','profile':true}").json();
    assertThat(
            Stream.of("wait", "cut", "prepare", "rank", "merge", "fetch")
                .mapToDouble(stage -> reply.get("profile").get(stage + "_ms").asDouble())
                .sum())
        .isCloseTo(reply.get("took_ms").asDouble(), within(0.01));
    assertThat(reply.at("/profile/nodes/0/hits_ms").asDouble()).isPositive();
  }

  @Test
  void slowAndFailedSearchesAreLoggedOnOneLineEach() {
    assertThat(logged("Slow", "{'q':\n'rye'}").at("/profile/rank_ms").asDouble()).isPositive();
    assertThat(logged("Refused", "{'limt':1}").get("error").asString()).contains("'limit'");
    assertThat(logged("Failed", "{'wait_for':'0.999999','timeout_ms':50}").get("status").asInt())
        .isBetween(503, 504);
  }

  private static JsonNode logged(String kind, String search) {
    String mark = kind + " search: ";
    // It is sent again, since other tests may have used up this second's lines.
    String line =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> {
                  node.send("POST", "/v1/search", search, "traceparent", PARENT.replace('4', '7'));
                  return Files.readAllLines(cluster.log(0)).stream()
                      .filter(at -> at.contains(mark) && at.contains(TRACE.replace('4', '7')))
                      .findFirst()
                      .orElse("");
                },
                found -> !found.isEmpty());
    JsonNode entry = Json.MAPPER.readTree(line.substring(line.indexOf(mark) + mark.length()));
    assertThat(entry.get("body").asString()).isEqualTo(search.replace('\'', '"'));
    return entry;
  }

  private static String idUnder(String parent) {
    Answer answer = node.send("POST", "/v1/search", "{}", "traceparent", parent);
    String id = answer.json().get("request_id").asString();
    assertThat(answer.headers().firstValue("X-Request-Id")).contains(id);
    return id;
  }

  private static Answer searches(String body) {
    return node.send("POST", "/v1/searches", body);
  }
}
