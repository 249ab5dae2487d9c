package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SearchFeaturesTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 1, 2, 1);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void anEmptyIndexAnswersEveryKindOfSearch() {
    JsonNode reply =
        cluster.search(
            "{'q':'a `b c` loose','typos':true,'prefix':true,'count':true,'facets':['tags.tags'],'filter':{'counts.views':1},"
                + "'vector':{'field':'embedding.vector','values':[1,2]}}");
    assertThat(reply.get("hits")).isEmpty();
    assertThat(reply.get("total").asInt()).isZero();
  }

  @Test
  void aWordScoresByBm25OverAllOfTheNodesShards() {
    titles("rye bread", "bread and butter", "cake", "old scones");
    double rarity = Math.log(1 + (4 - 2 + 0.5) / (2 + 0.5));
    JsonNode reply = cluster.search("{'q':'bread'}");
    assertThat(ids(reply)).containsExactly("0", "1");
    assertThat(reply.at("/hits/0/score").asDouble())
        .isCloseTo(3 * rarity / (1 + 1.2 * (0.25 + 0.75)), within(1e-5));
    assertThat(reply.at("/hits/1/score").asDouble())
        .isCloseTo(3 * rarity / (1 + 1.2 * (0.25 + 0.75 * 3 / 2)), within(1e-5));
  }

  @Test
  void caseAccentsAndUnspacedScriptsNeedNoCare() {
    titles("Crème BRÛLÉE", "東京都の天気予報", "京東の店", "Хлеб на закваске", "วิธีทำขนมปังง่ายๆ");
    assertThat(ids(cluster.search("{'q':'creme brulee'}"))).containsExactly("0");
    assertThat(ids(cluster.search("{'q':'東京'}"))).containsExactly("1");
    assertThat(ids(cluster.search("{'q':'`天気予報`'}"))).containsExactly("1");
    assertThat(ids(cluster.search("{'q':'京'}"))).containsExactlyInAnyOrder("1", "2");
    assertThat(ids(cluster.search("{'q':'ХЛЕБ'}"))).containsExactly("3");
    assertThat(ids(cluster.search("{'q':'ขนมปัง'}"))).containsExactly("4");
  }

  @Test
  void anyTitleFindsItselfWhateverItHolds() {
    String[] titles = {
      "gcc -O2 AND title:(x* OR \"y z\")", "12\" vinyl", "a \"東京 tower\" 2ème", "I ❤️ NY \\"
    };
    titles(titles);
    for (int i = 0; i < titles.length; i++) {
      JsonNode request = Json.MAPPER.createObjectNode().put("q", titles[i]);
      assertThat(ids(cluster.search(cluster.gateway(), request))).containsExactly("" + i);
    }
  }

  @Test
  void aBlankQueryMatchesEverythingAndPunctuationNothing() {
    titles("one", "two");
    assertThat(ids(cluster.search("{'q':' '}"))).hasSize(2);
    assertThat(ids(cluster.search("{'q':'?!'}"))).isEmpty();
  }

  @Test
  void theTypedWordRanksAboveItsCompletionsAndNearSpellings() {
    titles("starters", "starter", "startre", "start");
    assertThat(ids(cluster.search("{'q':'starter'}"))).containsExactly("1");
    assertThat(ids(cluster.search("{'q':'starter','prefix':true}"))).containsExactly("1", "0");
    assertThat(ids(cluster.search("{'q':'starter','typos':true}")))
        .startsWith("1")
        .containsOnly("0", "1", "2");
  }

  @Test
  void typosAreForgivenInTheLongestWordsOfAnyScript() {
    List<String> words =
        Stream.of('a', 'а', 'क')
            .map(first ->
                IntStream.range(0, 40)
                    .mapToObj(i -> Character.toString(first + i % 20))
                    .collect(Collectors.joining()))
            .toList();
    titles(words.toArray(String[]::new));
    for (int i = 0; i < words.size(); i++) {
      String typed = words.get(i).substring(0, 5) + words.get(i).substring(7);
      assertThat(ids(cluster.search("{'q':'" + typed + "','typos':true}"))).containsExactly("" + i);
    }
  }

  @Test
  void highlightsArePiecesOfTheTextWithNoMarkup() {
    titles("<b>Sourdough</b> starter & rye starter", "東京都の天気");
    assertThat(
            cluster
                .search(
                    "{'q':'`rye starter` sourd','prefix':true,'highlight':['catalog.title','catalog.body']}")
                .at("/hits/0/highlights"))
        .isEqualTo(
            json(
                "{'catalog.title':[{'text':'<b>','match':false},{'text':'Sourdough','match':true},"
                    + "{'text':'</b> starter & ','match':false},{'text':'rye starter','match':true}]}"));
    assertThat(
            cluster
                .search("{'q':'東京都','highlight':'catalog.title'}")
                .at("/hits/0/highlights/catalog.title"))
        .isEqualTo(json("[{'text':'東京都','match':true},{'text':'の天気','match':false}]"));
  }

  @Test
  void aFieldWithALanguageMatchesOtherFormsOfAWordAndRanksTheExactOneFirst() {
    cluster.commit(
        List.of(
            cluster.record("exact", Map.of("story.english", "Running dogs")),
            cluster.record("form", Map.of("story.english", "runs dog")),
            cluster.record("plain", Map.of("catalog.title", "runs dog")),
            cluster.record("french", Map.of("story.french", "Les chevaux de l'école"))));
    assertThat(ids(cluster.search("{'q':'running'}"))).containsExactly("exact", "form");
    assertThat(ids(cluster.search("{'q':'`running dogs`'}"))).containsExactly("exact", "form");
    assertThat(ids(cluster.search("{'q':'`dogs running`'}"))).isEmpty();
    assertThat(ids(cluster.search("{'q':'runni','prefix':true}"))).containsExactly("exact");
    assertThat(ids(cluster.search("{'q':'runnimg','typos':true}"))).containsExactly("exact");
    assertThat(ids(cluster.search("{'q':'dog','without':'run'}"))).containsExactly("plain");
    assertThat(
            cluster
                .search("{'q':'cheval ecoles','highlight':'story.french'}")
                .at("/hits/0/highlights/story.french")
                .valueStream()
                .filter(piece -> piece.get("match").asBoolean())
                .map(piece -> piece.get("text").asString()))
        .containsExactly("chevaux", "l'école");
    assertThat(
            cluster
                .search("{'q':'`run dog`','search_in':'story.english','highlight':'story.english'}")
                .findValuesAsString("text"))
        .containsExactlyInAnyOrder("Running dogs", "runs dog");
  }

  @Test
  void aLongTextIsHighlightedAroundItsFirstMatch() {
    titles("filler ".repeat(500) + "needle" + " filler".repeat(500));
    List<String> pieces =
        cluster
            .search("{'q':'needle','highlight':['catalog.title']}")
            .at("/hits/0/highlights")
            .findValuesAsString("text");
    assertThat(pieces)
        .containsExactly("…", "filler ".repeat(8), "needle", " filler".repeat(26), "…");
  }

  @Test
  void onlyTheChosenFieldsAreReturned() {
    cluster.commit(
        List.of(
            cluster.record(
                "a",
                Map.of(
                    "catalog.title",
                    "t",
                    "catalog.note",
                    "n",
                    "counts.views",
                    3L,
                    "tags.caption",
                    "c"))));
    assertThat(cluster.search("{'fields':['catalog.note','counts']}").at("/hits/0/groups"))
        .isEqualTo(
            json(
                "{'catalog':{'version':2,'fields':{'note':'n'}},'counts':{'version':2,'fields':{'views':3}}}"));
    assertThat(cluster.search("{'fields':[]}").at("/hits/0"))
        .isEqualTo(json("{'id':'a','groups':{},'score':1.0}"));
  }

  @Test
  void aFieldCanBeHighlightedWithoutBeingReturned() {
    titles("a title that is long enough to be stored apart from its record's row");
    JsonNode hit =
        cluster
            .search("{'q':'stored','fields':['counts'],'highlight':['catalog.title']}")
            .at("/hits/0");
    assertThat(hit.get("groups").propertyNames()).containsExactly("counts");
    assertThat(hit.at("/highlights/catalog.title/1/text").asString()).isEqualTo("stored");
  }

  @Test
  void scoreCanBreakTheTiesOfASort() {
    cluster.commit(
        List.of(
            cluster.record(
                "long", Map.of("catalog.title", "bread with much else", "counts.live", true)),
            cluster.record("short", Map.of("catalog.title", "bread", "counts.live", true)),
            cluster.record("off", Map.of("catalog.title", "bread bread", "counts.live", false))));
    assertThat(ids(cluster.search("{'q':'bread','sort':['counts.live:desc','score']}")))
        .containsExactly("short", "long", "off");
    assertThat(ids(cluster.search("{'q':'bread','sort':['score:asc']}"))).startsWith("long");
  }

  @Test
  void wordsAndAVectorTogetherFavourWhatBothFind() {
    cluster.commit(
        List.of(
            cluster.record("words", Map.of("catalog.title", "bread")),
            cluster.record(
                "both",
                Map.of("catalog.title", "bread roll", "embedding.vector", new float[] {1, 1})),
            cluster.record(
                "near", Map.of("catalog.title", "loaf", "embedding.vector", new float[] {1, 0})),
            cluster.record(
                "zero", Map.of("catalog.title", "void", "embedding.vector", new float[] {0, 0}))));
    JsonNode reply =
        cluster.search("{'q':'bread','vector':{'field':'embedding.vector','values':[5,0]}}");
    assertThat(ids(reply)).containsExactly("both", "near", "words");
    assertThat(reply.at("/hits/0/score").asDouble()).isCloseTo(2 / 62.0, within(1e-6));
  }

  @Test
  void pagesOfWordsWithAVectorFitTogetherAndAreCounted() {
    List<ItemRecord> items = new ArrayList<>();
    for (int i = 0; i < 330; i++) {
      Map<String, Object> values = new HashMap<>();
      values.put("catalog.title", (i % 3 == 0 ? "desk" : "kettle") + " so".repeat(i % 7));
      if (i % 11 != 0) {
        values.put("embedding.vector", new float[] {1, i * 37 % 330 / 100f});
      }
      items.add(cluster.record("" + i, values));
    }
    cluster.commit(items);
    String near = "'count':true,'vector':{'field':'embedding.vector','values':[1,0]}";
    List<String> paged = new ArrayList<>();
    for (int offset = 0; offset < 330; offset += 30) {
      paged.addAll(
          ids(cluster.search("{'q':'kettle','limit':30,'offset':" + offset + "," + near + "}")));
    }
    JsonNode whole = cluster.search("{'q':'kettle','limit':330," + near + "}");
    assertThat(paged).hasSize(320).doesNotHaveDuplicates().isEqualTo(ids(whole));
    assertThat(whole.get("total").asInt()).isEqualTo(320);
    assertThat(cluster.search("{'q':'absent'," + near + "}").get("total").asInt()).isEqualTo(300);
    assertThat(cluster.search("{" + near + "}").get("total").asInt()).isEqualTo(300);
  }

  @Test
  void completionsAndNearSpellingsRankAsTheWordWould() {
    titles("a tour of the old lighthouse by night", "Lighthouse", "the lighthouse keeper");
    for (String q :
        List.of("'lighthouse'", "'ligthhouse','typos':true", "'lightho','prefix':true")) {
      assertThat(ids(cluster.search("{'q':" + q + "}"))).containsExactly("1", "2", "0");
    }
  }

  @Test
  void aCursorKeepsItsPlaceWhileOtherItemsMakeTheWordCommon() {
    titles("rye", "rye b", "rye b c", "rye b c d");
    JsonNode first = cluster.search("{'q':'rye','limit':2}");
    cluster.commit(
        IntStream.range(10, 200)
            .mapToObj(i -> cluster.titled("" + i, "rye and many more words besides"))
            .toList());
    assertThat(ids(first)).containsExactly("0", "1");
    assertThat(
            ids(
                cluster.search(
                    "{'q':'rye','limit':2,'after':'" + first.get("next").asString() + "'}")))
        .containsExactly("2", "3");
    assertThatThrownBy(
            () -> cluster.search("{'q':'oat','after':'" + first.get("next").asString() + "'}"))
        .hasMessageStartingWith(
            "after: this cursor is from a search with other words, boosts or sort keys");
  }

  private void titles(String... titles) {
    cluster.commit(
        IntStream.range(0, titles.length)
            .mapToObj(i -> cluster.titled("" + i, titles[i]))
            .toList());
  }
}
