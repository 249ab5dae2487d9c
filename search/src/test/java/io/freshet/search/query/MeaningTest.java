package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A search finds what was meant, and says why. Each text is its item's id. */
class MeaningTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 3, 4, 2);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void bestPutsItemsWithEveryWordFirstAndFillsThePage() {
    put("catalog.title", "oak", "pine");
    put("catalog.body", "a long text about an oak and some table");
    JsonNode reply = cluster.search("{'q':'oak table','match':'best','count':true}");
    assertThat(ids(reply)).containsExactly("a long text about an oak and some table", "oak");
    assertThat(reply.get("total").asInt()).isEqualTo(2);
  }

  @Test
  void aShareOfTheWordsIsRoundedUp() {
    put("catalog.title", "red", "red oak", "red oak table");
    assertThat(found("red oak table leg", "'min_match':0.5"))
        .containsOnly("red oak", "red oak table");
    assertThat(found("red oak table leg", "'min_match':0.51")).containsOnly("red oak table");
  }

  @Test
  void synonymsOfSeveralWordsStandForEachOtherAndRankBelowWhatWasTyped() {
    put("catalog.body", "nyc hotel deal", "new york hotel", "big apple hotel", "york new hotel");
    assertThat(found("NYC hotel")).hasSize(3).startsWith("nyc hotel deal");
    assertThat(found("big apple")).hasSize(3).startsWith("big apple hotel");
    assertThat(found("apple big")).containsOnly("big apple hotel");
    assertThat(found("`new york`", "'search_in':['catalog.body']")).containsOnly("new york hotel");
    assertThat(found("hotel", "'without':'nyc'")).hasSize(3);
  }

  @Test
  void synonymsGoByStemsAndJoinedFormsButKeepTheirSymbols() {
    put("story.english", "televisions", "wifi", "wlan", "C++", "C", "cpp");
    assertThat(found("TVs")).containsOnly("televisions");
    assertThat(found("wlan")).containsOnly("wifi", "wlan").hasSameElementsAs(found("wifi"));
    assertThat(found("cpp")).containsOnly("cpp", "C++");
    assertThat(found("c")).containsOnly("C", "C++");
  }

  @ParameterizedTest
  @CsvSource({
    "toys, plaything, all",
    "'1,000 toys', thousand playthings, all",
    "'#tv', television, all",
    "w-lan, wifi, all",
    "big-apples, nyc, all",
    "play thing, toy, best",
    "newyork, nyc, best"
  })
  void everySpellingOfAWordFindsItsSynonyms(String typed, String title, String match) {
    put("story.english", title, "other");
    assertThat(found(typed, "'match':'" + match + "'")).containsOnly(title);
  }

  @ParameterizedTest
  @CsvSource({
    "スマホケース, スマートフォンケース, スマートフォン",
    "新型スマホ, 新型smartphone, smartphone",
    "电脑维修, 计算机修理, 计算机",
    "电脑包, 计算机包, 计算机",
    "旧电脑, 旧计算机, 新计算机",
    "小型犬粮食, 小型狗粮食, 小型猫粮食"
  })
  void synonymNeedsNoSpaceWhereItsScriptHasNone(String typed, String title, String other) {
    put("catalog.body", title, other);
    assertThat(found(typed)).containsOnly(title);
  }

  @ParameterizedTest
  @CsvSource({"tshirts, t shirt", "vitaminc, vitamin c"})
  void partOfAWordMayBeOneLetter(String typed, String title) {
    put("story.english", title, "shirt vitamin");
    assertThat(found(typed, "'match':'best'")).containsOnly(title);
  }

  @Test
  void wordsMayBeTypedTogetherOrApart() {
    put("story.english", "bath tubs", "bathtub", "tub bath", "iphone 15", "1 5", "15");
    assertThat(found("bathtub", "'match':'best'")).containsExactly("bathtub", "bath tubs");
    assertThat(found("bath tubs", "'typos':true")).containsOnly("bathtub", "bath tubs", "tub bath");
    assertThat(found("iphone15", "'typos':true")).containsOnly("iphone 15");
    assertThat(found("1 5", "'typos':true")).containsOnly("1 5");
    assertThat(found("bathtub")).containsOnly("bathtub");
  }

  @Test
  void anUnfinishedWordMayHaveATypo() {
    put("catalog.title", "sourdough", "soup");
    assertThat(found("suordo", "'prefix':true,'typos':true")).containsOnly("sourdough");
  }

  @Test
  void aWordCountsOnceHoweverItIsWritten() {
    put("story.english", "a mid-century chair", "a baked loaf", "a baking loaf");
    assertThat(scores("mid century").getFirst() / scores("mid-century").getFirst())
        .isCloseTo(0.9, within(1e-6));
    assertThat(scores("baked").get(1) / scores("baked").get(0)).isCloseTo(0.9, within(1e-6));
  }

  @Test
  void theAccentsThatWereTypedRankFirst() {
    put("catalog.title", "cái bàn", "cái bán", "cái bạn", "cái bản");
    for (String word : List.of("bàn", "bán", "bạn", "bản")) {
      assertThat(found(word)).hasSize(4).startsWith("cái " + word);
      assertThat(found("`cái " + word + "`")).hasSize(4).startsWith("cái " + word);
    }
  }

  @Test
  void aSuggestionTakesItsWordsOnlyFromItemsThatTheSearchCouldShow() {
    put("catalog.title", "sourdough bread", "rye bread", "broad beans");
    cluster.commit(List.of(TestCluster.hidden(cluster.titled("hidden", "secret"))));
    assertThat(suggested("Rye, `suordough brxad` 2", "{}")).isEqualTo("Rye, \"sourdough bread\" 2");
    assertThat(suggested("brxad", "{'id':'broad beans'}")).isEqualTo("broad");
    assertThat(suggested("broad bread", "{}")).isEmpty();
    assertThat(suggested("secert", "{}")).isEmpty();
  }

  @Test
  void aMisspellingThatAnItemSharesIsStillCorrected() {
    put(
        "catalog.title",
        IntStream.range(0, 150).mapToObj(i -> "receive " + i).toArray(String[]::new));
    put("catalog.title", "recieve");
    assertThat(suggested("recieve", "{}")).isEqualTo("receive");
  }

  @Test
  void anExplanationNamesEachWordsFormAndFields() {
    put("story.english", "baking on television");
    JsonNode words =
        cluster
            .search("{'q':'baked tv pie','match':'best','explain':true}")
            .at("/hits/0/explanation/words");
    assertThat(words.findValuesAsString("word")).containsExactly("baked", "tv", "pie");
    assertThat(words.findValuesAsString("by")).containsExactly("stem", "synonym");
    assertThat(words.findValuesAsString("as")).containsExactly("bake", "television");
    assertThat(words.at("/0/fields").propertyNames()).containsExactly("story.english");
  }

  @Test
  void aFusedHitIsExplainedByItsRanksAndItsWords() {
    Map<String, Object> values =
        Map.of("catalog.title", "oak", "embedding.vector", new float[] {1, 0});
    cluster.commit(List.of(cluster.record("both", values)));
    JsonNode reply =
        cluster.search(
            "{'q':'oak','vector':{'field':'embedding.vector','values':[1,1]},'explain':true}");
    assertThat(reply.at("/hits/0/explanation").propertyNames())
        .contains("words", "rank_by_words", "rank_by_vector");
  }

  private String suggested(String q, String filter) {
    return cluster
        .search("{'q':'" + q + "','suggest':true,'filter':" + filter + "}")
        .path("suggestion")
        .asString("");
  }

  private List<Double> scores(String q) {
    return cluster.search("{'q':'" + q + "'}").findValues("score").stream()
        .map(JsonNode::asDouble)
        .toList();
  }

  private List<String> found(String q) {
    return found(q, "'match':'all'");
  }

  private List<String> found(String q, String keys) {
    return ids(cluster.search("{'q':'" + q + "'," + keys + "}"));
  }

  private void put(String field, String... texts) {
    cluster.commit(
        Stream.of(texts).map(text -> cluster.record(text, Map.of(field, text))).toList());
  }
}
