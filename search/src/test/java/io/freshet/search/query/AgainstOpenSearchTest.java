package io.freshet.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.query.opensearch.OpenSearch;
import io.freshet.search.query.request.Sight;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Seeded requests must get the answers that OpenSearch 3.5 gave, whose digests are recorded. With
 * {@code -Dopensearch=URL} that server is asked instead, about so many {@code -Drequests}, and the
 * first digests are recorded anew. It must not have an index {@code freshet-test}.
 */
class AgainstOpenSearchTest {
  private static final Path DIGESTS = Path.of("src/test/resources/opensearch-digests.txt");
  private static final int RECORDED = 600;
  private static final int ITEMS = 400;
  private static final String URL = System.getProperty("opensearch");

  private static TestCluster cluster;

  @BeforeAll
  static void load(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(1, folder, 2, 3, 1);
    RandomOpenSearches random = new RandomOpenSearches(-1);
    List<ItemRecord> records = new ArrayList<>();
    for (int i = 0; i < ITEMS; i++) {
      ItemRecord record = cluster.record("item" + i, random.item(i));
      records.add(i % 10 == 0 ? TestCluster.hidden(record) : record);
    }
    cluster.commit(records);
    if (URL != null) {
      send("PUT", "", "{\"mappings\":" + OpenSearch.mappingOf(TestCluster.CONFIGURATION) + "}");
      StringBuilder lines = new StringBuilder();
      for (JsonNode hit : search(TestCluster.json("{'size':1000}"), Sight.ALL).at("/hits/hits")) {
        lines.append(
            "{\"index\":{\"_id\":%s}}\n%s\n".formatted(hit.get("_id"), hit.get("_source")));
      }
      assertThat(send("POST", "/_bulk?refresh=true", lines.toString()).get("errors").asBoolean())
          .isFalse();
    }
  }

  @AfterAll
  static void close() throws Exception {
    cluster.close();
    if (URL != null) {
      send("DELETE", "", "");
    }
  }

  private static JsonNode send(String method, String path, String body) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(URL + "/freshet-test" + path))
              .header("Content-Type", "application/json")
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build();
      HttpResponse<String> reply = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(reply.statusCode()).as("%s: %s", body, reply.body()).isEqualTo(200);
      return Json.MAPPER.readTree(reply.body());
    }
  }

  private static JsonNode search(JsonNode body, Sight sight) {
    OpenSearch asked =
        new OpenSearch(
            body,
            new TreeMap<>(Map.of("freshet-test", sight.narrow(TestCluster.CONFIGURATION))),
            0);
    try (MemoryBudget.Reservation memory =
        cluster.gateway().process.environment().memory().open()) {
      SearchResult result =
          cluster.world.await(
              cluster.gateway().queries.search(asked.searchOf("freshet-test"), sight, memory));
      return Json.readTree(
          Json.render(out -> {
            out.writeStartObject();
            asked
                .answer(List.of(result), new OpenSearch.Style(false, false), _ -> {})
                .forEach(step -> step.accept(out));
            out.writeEndObject();
          }));
    }
  }

  @Test
  void matchesOrdersAndBucketsAreOpenSearchs() throws Exception {
    List<String> digests = URL == null ? Files.readAllLines(DIGESTS) : new ArrayList<>();
    int withHits = 0;
    for (int seed = 0;
        seed < (URL == null ? RECORDED : Integer.getInteger("requests", RECORDED));
        seed++) {
      JsonNode request = new RandomOpenSearches(seed).request();
      JsonNode reply = search(request, Sight.ALL);
      if (URL != null) {
        Object theirs = essence(send("POST", "/_search", request.toString()));
        assertThat(essence(reply)).as("%d: %s", seed, request).isEqualTo(theirs);
        digests.add(digest(theirs));
      }
      assertThat(digest(essence(reply))).as("%d: %s", seed, request).isEqualTo(digests.get(seed));
      withHits += reply.at("/hits/hits").isEmpty() ? 0 : 1;
    }
    assertThat(withHits).isGreaterThan(RECORDED / 2);
    if (URL != null) {
      Files.write(DIGESTS, digests.subList(0, RECORDED));
    }
  }

  private static Object essence(JsonNode reply) {
    return List.of(sorted(reply.get("hits")), sorted(reply.path("aggregations")));
  }

  /** The order of an object's keys means nothing. */
  private static Object sorted(JsonNode json) {
    if (json.isObject()) {
      Map<String, Object> members = new TreeMap<>();
      json.properties().forEach(one -> members.put(one.getKey(), sorted(one.getValue())));
      return members;
    }
    return json.isArray()
        ? json.valueStream().map(AgainstOpenSearchTest::sorted).toList()
        : json.toString();
  }

  private static String digest(Object essence) {
    return Hashing.murmur3_32_fixed().hashString(essence.toString(), UTF_8).toString();
  }

  /** Each ranks by one thing alone, so any measure of relevance must give OpenSearch's order. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'function_score':{'field_value_factor':{'field':'counts.rank','modifier':'log1p'}}} | {'sort':{'counts.rank':'desc'}}
          {'function_score':{'gauss':{'counts.rank':{'origin':-1,'scale':100}}}} | {'sort':'counts.rank'}
          {'function_score':{'query':{'exists':{'field':'counts.place'}},'exp':{'counts.place':{'origin':'1.1,2.3','scale':'900km'}}}} | {'sort':{'_geo_distance':{'counts.place':'1.1,2.3'}}}
          {'function_score':{'query':{'match':{'catalog.title':'bread'}},'boost_mode':'replace','field_value_factor':{'field':'counts.rank'}}} | {'query':{'match':{'catalog.title':'bread'}},'sort':{'counts.rank':'desc'}}
          """)
  void aFunctionOrdersHitsAsASortByItsFieldDoes(String query, String sorted) {
    assertThat(ids(search(TestCluster.json("{'query':" + query + "}"), Sight.ALL)))
        .hasSize(10)
        .isEqualTo(ids(search(TestCluster.json(sorted), Sight.ALL)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'multi_match':{'query':'rye','fields':['catalog.title^50','catalog.body']}} | {'match':{'catalog.title':'rye'}}
          {'multi_match':{'query':'rye','fields':['catalog.title','catalog.body^50']}} | {'match':{'catalog.body':'rye'}}
          {'function_score':{'query':{'match':{'catalog.body':'rye'}},'functions':[{'filter':{'term':{'counts.live':true}},'weight':50}]}} | {'bool':{'filter':[{'match':{'catalog.body':'rye'}},{'term':{'counts.live':true}}]}}
          """)
  void whatAWeightFavoursComesFirst(String query, String favoured) {
    List<String> first =
        ids(search(TestCluster.json("{'size':500,'query':" + favoured + "}"), Sight.ALL));
    List<String> all =
        ids(search(TestCluster.json("{'size':500,'query':" + query + "}"), Sight.ALL));

    assertThat(first)
        .isNotEmpty()
        .hasSizeLessThan(all.size())
        .containsExactlyInAnyOrderElementsOf(all.subList(0, first.size()));
  }

  @Test
  void aBoostedPhraseComesBeforeItsScatteredWords() {
    String body =
        search(TestCluster.json("{'size':100}"), Sight.ALL).findValuesAsString("body").stream()
            .filter(text -> Set.copyOf(List.of(text.split(" "))).size() > 3)
            .findFirst()
            .orElseThrow();
    String words = String.join(" ", List.of(body.split(" ")).subList(0, 2));
    String phrase = "{'match_phrase':{'catalog.body':{'query':'%s','boost':20}}}".formatted(words);

    whatAWeightFavoursComesFirst(
        "{'bool':{'should':[{'match':{'catalog.body':'%s'}},%s]}}".formatted(words, phrase),
        phrase);
  }

  /** Each is something that OpenSearch was seen to answer so. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '"',
      textBlock =
          """
          {'aggs':{'a':{'value_count':{'field':'_id'}}}} | /aggregations/a/value | 360
          {'query':{'term':{'_index':'fresh*'}},'version':false,'timeout':'-1'} | /hits/total/value | 360
          {'aggs':{'a':{'date_range':{'field':'catalog.at','format':'epoch_second','ranges':[{'to':1740787200}]}}}} | /aggregations/a/buckets/0/key | *-1740787200
          {'aggs':{'a':{'date_range':{'field':'catalog.at','format':'YYYY-ww||date','ranges':[{'to':'2021-01-03'}]}}}} | /aggregations/a/buckets/0/key | *-2020-53
          """)
  void aRareSpellingMeansWhatItDoesInOpenSearch(String body, String place, String value) {
    assertThat(search(TestCluster.json(body), Sight.ALL).at(place).asString()).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource({"counts.rank,50,200", "tags.tags,s,c"})
  void theTwoEndsOfASliderMatchAsTwoClausesDo(String field, String low, String high) {
    String page =
        "{'size':0,'query':{'bool':{'%s':[{'range':{'%s':{'gte':'%s'}}},{'range':{'%2$s':{'lt':'%s'}}}]}}}";
    JsonNode joined =
        search(TestCluster.json(page.formatted("filter", field, low, high)), Sight.ALL);

    assertThat(joined.at("/hits/total/value").asInt()).isPositive();
    assertThat(joined)
        .isEqualTo(search(TestCluster.json(page.formatted("must", field, low, high)), Sight.ALL));
  }

  private static List<String> ids(JsonNode reply) {
    return reply.at("/hits/hits").findValuesAsString("_id");
  }

  @Test
  void aKeysFilterBindsEveryClauseAndBucket() {
    Sight sight = new Sight(false, TestCluster.json("{'counts.live':true}"), null);
    for (int seed = 0; seed < 100; seed++) {
      ObjectNode request = (ObjectNode) new RandomOpenSearches(seed).request();
      ObjectNode narrowed = request.deepCopy();
      narrowed
          .putObject("query")
          .putObject("bool")
          .putArray("filter")
          .add(request.get("query"))
          .add(TestCluster.json("{'term':{'counts.live':true}}"));

      assertThat(search(request, sight)).as("%s", request).isEqualTo(search(narrowed, Sight.ALL));
    }
    JsonNode everything =
        search(
            TestCluster.json(
                "{'query':{'match_none':{}},'aggs':{'all':{'global':{},'aggs':{'live':{'terms':{'field':'counts.live'}}}}}}"),
            sight);
    assertThat(everything.findValuesAsString("key_as_string")).containsExactly("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query':{'bool':{'must_not':{'match':{'catalog.body':'rye'}}}}}",
        "{'query':{'query_string':{'query':'catalog.body:r*'}}}",
        "{'query':{'function_score':{'field_value_factor':{'field':'counts.views'}}}}",
        "{'aggs':{'a':{'missing':{'field':'counts.views'}}}}",
        "{'sort':{'_geo_distance':{'counts.place':'1,2'}}}",
        "{'highlight':{'fields':{'catalog.body':{}}}}"
      })
  void aFieldOutsideAKeysSightIsUnknown(String body) {
    assertThatThrownBy(
            () -> search(TestCluster.json(body), new Sight(false, null, List.of("catalog.title"))))
        .hasMessageContaining("unknown field");
  }

  @Test
  void aPatternOfFieldsStandsOnlyForThoseInSight() {
    Sight sight = new Sight(false, null, List.of("catalog.title"));
    JsonNode anywhere =
        search(
            TestCluster.json("{'size':500,'_source':'*','query':{'query_string':{'query':'rye'}}}"),
            sight);

    assertThat(anywhere)
        .isEqualTo(
            search(
                TestCluster.json(
                    "{'size':500,'_source':'catalog.title','query':{'match':{'catalog.title':'rye'}}}"),
                Sight.ALL));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'query':{'bool':{'should':{'fuzzy':{'catalog.title':'rye'}}}}} | fuzzy
          {'query':{'match':{'catalog.title':{'query':'rye','analyzer':'english'}}}} | analyzer
          {'query':{'match':{'catalog.title':{'query':'rye','max_expansions':2}}}} | max_expansions
          {'query':{'geo_distance':{'distance':1,'counts.place':'1,2','_name':'x'}}} | _name
          {'query':{'query_string':{'query':'/r.e/'}}} | regexp
          {'query':{'function_score':{'min_score':2}}} | min_score
          {'query':{'term':{'title':'rye'}}} | catalog.title
          {'aggs':{'a':{'top_hits':{}}}} | top_hits
          {'aggs':{'a':{'terms':{'field':'tags.tags','min_doc_count':0}}}} | min_doc_count
          {'sort':'_id'} | _id
          {'collapse':{'field':'tags.tags','inner_hits':{}}} | inner_hits
          {'rescore':{}} | rescore
          {'explain':true} | explain
          {'_source':{'excludes':'*.lat'}} | *.lat
          {'query':{'prefix':{'catalog.title':{'value':'r','rewrite':'top_terms_5'}}}} | top_terms_5
          """)
  void whatIsNotSupportedIsRefusedByName(String body, String name) {
    assertThatThrownBy(() -> search(TestCluster.json(body), Sight.ALL))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(name);
  }
}
