package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.level.Release;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.request.Sight;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Trees and aggregations past their limits are refused, and those at the limits are answered. */
class TreeLimitsTest {
  private static final String WORD = "{'words':'kite'}";

  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 2, 2, 1);
    cluster.commit(
        List.of(
            cluster.record("a", Map.of("catalog.title", "kite", "counts.views", 0L)),
            cluster.record("b", Map.of("catalog.title", "kite", "counts.views", 1_000_000L))));
  }

  @AfterAll
  static void close() {
    cluster.close();
  }

  static Stream<Arguments> tooLarge() {
    String bucket = "{'values':'tags.tags','aggregations':{'a':";
    return Stream.of(
        Arguments.of(
            "'query':{'any':[" + "{'filter':{'counts.live':true}},".repeat(600) + "{}]}",
            "at most 1024 clauses"),
        Arguments.of(
            "'query':" + "{'any':".repeat(40) + WORD + "}".repeat(40), "nested at most 32 deep"),
        Arguments.of(
            "'query':" + "{'filter':{'query':".repeat(12) + WORD + "}}".repeat(12),
            "nested at most 32 deep"),
        Arguments.of(
            "'query':{'any':[" + "{'pattern':'a*'},".repeat(65) + "{}]}", "at most 64 patterns"),
        Arguments.of(
            "'query':{'any':[" + ("{'words':'" + "a ".repeat(100) + "'},").repeat(11) + "{}]}",
            "at most 1024 words"),
        Arguments.of("'query':{'pattern':'*a" + "?".repeat(30) + "'}", "too complex"),
        Arguments.of(
            "'filter':{'tags.tags':{'regex':'((a{999}){999}){999}'}}",
            "repeats its parts too often"),
        Arguments.of("'filter':{'tags.tags':{'regex':'(a'}}", "malformed"),
        Arguments.of(
            "'aggregations':{'a':"
                + bucket.repeat(4)
                + "{'values':'tags.tags'}"
                + "}}".repeat(4)
                + "}",
            "nested at most 4 deep"),
        Arguments.of(
            "'aggregations':{'a':{'histogram':'counts.views','interval':1}}",
            "more than 65535 buckets"),
        Arguments.of(
            "'aggregations':{'a':{'histogram':'catalog.at','interval':1,'from':'1000-01-01','to':'9000-01-01'}}",
            "more than 65535 buckets"),
        Arguments.of(
            "'aggregations':{'a':{'values':'tags.tags','order':{'by':'sum','of':'b'}}}",
            "no stats"),
        Arguments.of("'q':'kite','query':" + WORD, "q: it does not go with 'query'"),
        Arguments.of("'query':{'wrds':'kite'}", "wrds"));
  }

  @ParameterizedTest
  @MethodSource("tooLarge")
  void aRefusalNamesTheLimit(String keys, String reason) {
    assertThatThrownBy(() -> cluster.search("{" + keys + "}"))
        .hasStackTraceContaining("InvalidInputException")
        .hasStackTraceContaining(reason);
  }

  /** Nodes decode a message only so deep, and the gateway here has no shard of its own. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"{'best':|}|29", "{'filter':{'id':['a','b'],'any':[{'id':'c'},{'query':|}]}}|5"})
  void theDeepestTreeReachesTheNodes(String opening, String closing, int times) {
    String tree =
        opening.repeat(times)
            + "{'words':'kite wi-fi','at_least':1,'typos':{'one_from':1}}"
            + closing.repeat(times);
    String bucket = "{'filters':{'all':{}},'aggregations':{'a':";
    JsonNode reply =
        cluster.search(
            "{'aggregations':{'a':"
                + bucket.repeat(3)
                + "{'filters':{'deep':{'query':"
                + tree
                + "}}}"
                + "}}".repeat(3)
                + "}}");

    assertThat(reply.findValues("count")).map(JsonNode::asInt).containsExactly(2, 2, 2, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'query':{'words':'kite'}",
        "'filter':{'query':{'words':'kite'}}",
        "'filter':{'tags.tags':{'prefix':'a'}}",
        "'filter':{'catalog.title':{'exists':true}}",
        "'boost_when':[{'factor':2,'filter':{'tags.tags':{'pattern':'a*'}}}]",
        "'post_filter':{'counts.live':true}",
        "'aggregations':{'a':{'stats':'counts.views'}}",
        "'sort':[{'field':'counts.views','missing':'first'}]",
        "'sort':['counts.views'],'after':[1]",
        "'sort_values':true",
        "'collapse':{'field':'counts.views','join_missing':true}",
        "'highlight':{'catalog.title':{}}"
      })
  void whatAnOlderNodeWouldMisreadWaitsForTheUpgrade(String keys) {
    SearchRequest request =
        RequestParser.parse(TestCluster.json("{" + keys + "}"), TestCluster.CONFIGURATION);

    assertThatThrownBy(() -> request.requireLevel(Release.LEVEL_06))
        .hasMessageContaining("upgrade finish");
    assertThat(request.requireLevel(Release.LEVEL_07)).isSameAs(request);
  }

  @Test
  void whatWorkedBeforeNeedsNoUpgrade() {
    String numbers =
        IntStream.range(0, 255).mapToObj(Integer::toString).collect(Collectors.joining(","));
    JsonNode body =
        TestCluster.json(
            "{'q':'kite','highlight':['catalog.title'],'filter':{'counts.views':["
                + numbers
                + "]}}");

    assertThat(RequestParser.parse(body, TestCluster.CONFIGURATION).search().getLevel()).isZero();
  }

  @Test
  void aKeysFilterTakesOnlyWhatARecordCanBeTestedFor() {
    Sight sight = new Sight(false, TestCluster.json("{'query':{'words':'kite'}}"), null);

    assertThatThrownBy(() -> sight.check(TestCluster.CONFIGURATION))
        .hasMessageContaining("a key's filter");
  }
}
