package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class BadRequestTest {
  private static final JsonNode ODD_VALUES =
      json(
          """
          [null, true, 0, -1, 1000, 1e308, -1e308, 1e-320, 0.5, 9223372036854775807, 1e999,
           99999999999999999999, "", " ", "\\"", "\\ud800", "a.b", ".", "score", "score:asc", "0.1",
           "catalog", "catalog.title", "catalog.note", "counts.live", "embedding.vector", "tags.tags",
           "9999-12-31", "ﷺ", "aaaaaaaaa😀😀", [], [[]], [0, 0], [1e-45, 0], [3e18, 1], {}, {"not": {}}]
          """);
  private static final List<String> KEYS =
      List.of(
          "q",
          "limit",
          "any",
          "not",
          "id",
          "in",
          "all",
          "gt",
          "half",
          "max",
          "min",
          "weight",
          "edges",
          "size",
          "sort",
          "after",
          "offset",
          "catalog.at",
          "tags.tags",
          "counts.quality",
          "catalog.title");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          [1] | expected a JSON object
          {'limt':1} | unknown key 'limt'; did you mean 'limit'?
          {'q':7} | q: expected a string, but found 7
          {'limit':1001} | limit: expected a number from 0 to 1000, but found 1001
          {'offset':9995} | offset: offset plus limit may be at most 10000
          {'filter':{'counts.view':1}} | filter: unknown field 'counts.view'; did you mean 'counts.views'?
          {'filter':{'views':1}} | counts.views
          {'filter':{'counts.views':{'gte':'x'}}} | filter.counts.views.gte: expected an integer
          {'filter':{'counts.views':{'gtee':1}}} | filter.counts.views: unknown key 'gtee'; did you mean 'gte'?
          {'filter':{'counts.views':null}} | null is no value
          {'filter':{'catalog.title':'x'}} | catalog.title is of type text
          {'facets':['catalog.title']} | add a keyword field that holds it too
          {'filter':{'catalog.note':'x'}} | catalog.note is only stored
          {'sort':['counts.views:down']} | sort[0]: unknown direction 'down'
          {'boost':{'counts.views':{}}} | boost.counts.views: give either 'max'
          {'q':'a','match':'all','min_match':0.5} | min_match: with 'match: all' every word must match
          {'q':'a','min_match':75} | min_match: expected a share of the words
          {'explain':true,'limit':101} | explain: offset plus limit may then be at most 100
          {'filter':{'catalog.at':{'gte':'now-7y'}}} | expected a time such as now, now-7d
          {'boost':{'catalog.at':{'half_life':'0d'}}} | half_life: expected a span of time
          {'boost_when':[{'filter':{},'factor':-1}]} | boost_when[0].factor: expected a factor from 0 to 1000
          {'collapse':{'field':'catalog.category','limit':101}} | collapse.limit: expected a number from 1 to 100
          {'facets':['counts.views']} | numbers are counted in ranges
          {'after':'?'} | after: expected the 'next' of an earlier reply
          {'wait_for':'soon'} | wait_for: 'soon' is not a token
          {'vector':{'field':'embedding.vector','values':[0,0]}} | vector.values: a vector of zeros
          {'vector':{'field':'embedding.vector','values':[1]},'sort':'counts.views'} | sort: a vector search
          {'vector':{'field':'embedding.vector','values':[1],'id':'a'}} | vector: give either 'values', or the 'id'
          {'vector':{'field':'embedding.vector','id':''}} | vector.id:
          {'rerank':{'top':1001,'score':'1'}} | rerank.top: expected a number from 1 to 1000
          {'rerank':{'top':101,'score':'1'},'explain':true} | and so may its 'top'
          {'rerank':{'score':''}} | rerank.score: expected a number, a name or '(' at character 1, but found the end
          {'rerank':{'score':'2 score'}} | expected an operator at character 3, but found 'score'
          {'rerank':{'score':'min(1)'}} | expected ',' at character 6
          {'rerank':{'score':'sqr(2)'}} | unknown function 'sqr'; did you mean 'sqrt'?
          {'rerank':{'score':'counts.view'}} | did you mean 'counts.views'?
          {'rerank':{'score':'has(tags.tags)'}} | tags.tags is of type keyword
          """)
  void aRefusalNamesItsCauseAndPlace(String request, String message) {
    assertRefused(request, message);
  }

  @Test
  void oversizedRequestsAreRefused() {
    assertRefused("{'q':'" + "a".repeat(3000) + "'}", "at most 2048 characters");
    assertRefused("{'q':'" + "a ".repeat(200) + "'}", "at most 128 words");
    assertRefused(
        "{'filter':" + "{'not':".repeat(20) + "{}" + "}".repeat(21), "nested at most 8 deep");
    assertRefused(
        "{'filter':{'tags.tags':{'all':[" + "'a',".repeat(300) + "'a']}}}",
        "at most 256 conditions");
    assertRefused(
        "{'filter':{'counts.views':[" + "1,".repeat(10_000) + "1]}}", "at most 10000 entries");
    assertRefused("{'filter':{'id':[" + "'a',".repeat(10_000) + "'a']}}", "at most 10000 entries");
    assertRefused("{'rerank':{'score':'" + "1+".repeat(1024) + "1'}}", "at most 2048 characters");
    for (String step : List.of("(", "-", "2^", "ln(")) {
      assertRefused("{'rerank':{'score':'" + step.repeat(600) + "1'}}", "nested 32 deep");
    }
  }

  @Test
  void anExpressionNeedsBackticksForAHyphen() {
    Configuration hyphens = Configuration.parse("{owner: a, groups: {a: {fields: {b-c: long}}}}");
    JsonNode plain = json("{'rerank':{'score':'a.b-c'}}");
    assertThatThrownBy(() -> RequestParser.parse(plain, hyphens)).hasMessageContaining("backticks");
    ((ObjectNode) plain.get("rerank")).put("score", "`a.b-c`-1");
    assertThat(RequestParser.parse(plain, hyphens).search().getRerank().getFieldsCount()).isOne();
  }

  @Test
  void aJumbledExpressionIsEitherScoredOrRefused() {
    RandomSearches random = new RandomSearches(Long.getLong("seed", 1), 100);
    List<String> pieces = List.of("", "", " ", "(", ")", ",", "`", "-", "=", ".", "e", "9", "😀");
    RankedItem.Builder hit = RankedItem.newBuilder().addAllInputs(Collections.nCopies(5, 1.0));
    int refused = 0;
    for (int i = 0; i < 3000; i++) {
      StringBuilder text = new StringBuilder(RandomFormula.of(random, 2).text());
      int at = random.pick(IntStream.range(0, text.length()).boxed().toList());
      ObjectNode request = Json.MAPPER.createObjectNode();
      request.putObject("rerank").put("score", text.replace(at, at + 1, random.pick(pieces)) + "");
      try {
        Search search = RequestParser.parse(request, TestCluster.CONFIGURATION).search();
        assertThat(new SecondStage(search).reorder(List.of(hit.build())).getFirst().getScore())
            .isFinite();
      } catch (InvalidInputException e) {
        assertThat(e).hasMessageStartingWith("rerank.score: ");
        refused++;
      }
    }
    assertThat(refused).isBetween(1500, 2950);
  }

  @Test
  void aMangledRequestIsEitherAnsweredOrRefused(@TempDir Path folder) {
    long seed = Long.getLong("seed", 1);
    int rounds = 4000 * Integer.getInteger("effort", 1);
    RandomSearches random = new RandomSearches(seed, 1500);
    try (TestCluster cluster = new TestCluster(seed, folder, 1, 2, 1)) {
      cluster.commit(Stream.generate(() -> random.change(cluster)).limit(100).toList());
      int refused = 0;
      for (int i = 0; i < rounds; i++) {
        ObjectNode request = fullRequest(random);
        if (random.oneIn(5)) {
          request.set(
              "after",
              mangledCursor(cluster.search(cluster.gateway(), request.put("limit", 1)), random));
        } else {
          mangle(request, random);
        }
        try {
          assertThat(cluster.search(cluster.gateway(), request).get("hits").isArray()).isTrue();
        } catch (InvalidInputException e) {
          assertThat(e.getMessage()).hasSizeBetween(10, 600);
          refused++;
        } catch (RuntimeException e) {
          throw new AssertionError("seed " + seed + ": " + request, e);
        }
      }
      assertThat(refused).isBetween(rounds / 4, rounds * 9 / 10);
    }
  }

  private static ObjectNode fullRequest(RandomSearches random) {
    ObjectNode request = random.request();
    request.setAll(
        (ObjectNode)
            json(
                "{'count':true,'facets':{'tags.tags':{'size':2},'catalog.at':{'edges':[0,5]}},'highlight':['catalog.title'],'fields':['counts'],'offset':0}"));
    if (random.oneIn(4) && request.has("q") && !request.has("sort")) {
      String target = random.oneIn(2) ? "'values':[1,2,3,4,5]" : "'id':'" + random.id() + "'";
      request.set("vector", json("{'field':'embedding.vector'," + target + "}"));
    }
    if (random.oneIn(4)) {
      request.putObject("rerank").put("top", 5).put("score", RandomFormula.of(random, 1).text());
    }
    return request;
  }

  private static JsonNode mangledCursor(JsonNode reply, RandomSearches random) {
    byte[] cursor = Base64.getUrlDecoder().decode(reply.path("next").asString("AAAA"));
    for (int i = 0; i < cursor.length; i++) {
      cursor[i] ^=
          (byte) (random.oneIn(cursor.length) ? random.pick(List.of(1, 8, 64, 128, 255)) : 0);
    }
    return Json.MAPPER.valueToTree(Base64.getUrlEncoder().encodeToString(cursor));
  }

  /** Puts an odd value somewhere in the tree, in place of another or under a new key. */
  private static void mangle(JsonNode tree, RandomSearches random) {
    JsonNode odd = random.pick(ODD_VALUES.valueStream().toList()).deepCopy();
    List<JsonNode> branches = tree.valueStream().filter(child -> child.size() > 0).toList();
    if (!branches.isEmpty() && !random.oneIn(3)) {
      mangle(random.pick(branches), random);
    } else if (tree instanceof ObjectNode object) {
      object.set(random.pick(random.oneIn(3) ? KEYS : List.copyOf(object.propertyNames())), odd);
    } else {
      ((ArrayNode) tree).set(0, odd);
    }
  }

  private static void assertRefused(String request, String message) {
    assertThatThrownBy(() -> RequestParser.parse(json(request), TestCluster.CONFIGURATION))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }
}
