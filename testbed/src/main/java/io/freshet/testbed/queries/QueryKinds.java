package io.freshet.testbed.queries;

import io.freshet.model.json.Json;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Dice;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.QueryStream;
import io.freshet.testbed.workload.Search;
import io.freshet.testbed.workload.Vocabulary;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The kinds of query that are timed, by name. Words are drawn as viewers draw them. */
final class QueryKinds {
  private static final String COLLAPSE = "{'collapse':{'field':'catalog.creator_id','limit':2}}";
  private static final String BOOST_WHEN =
      "{'boost_when':[{'filter':{'quality.score':{'gte':0.9}},'factor':1.5}]}";
  private static final String DECAY =
      "{'boost':{'catalog.published_at':{'weight':0.5,'half_life':'52w'}}}";
  private static final String RERANK =
      "{'rerank':{'score':'score * log10(10 + engagement.views)'}}";

  private final Dice dice;
  private final @Nullable PackageList text;
  private final QueryStream withVectors;
  private final Map<String, Supplier<ObjectNode>> kinds = new LinkedHashMap<>();

  QueryKinds(long seed, int items, @Nullable PackageList text) {
    this.text = text;
    dice = new Dice(seed);
    QueryStream keywords = new QueryStream(seed, false);
    withVectors = new QueryStream(seed);
    Supplier<ObjectNode> vector = () -> vectorSearch().toJson();
    kinds.put("mix", () -> inOwnWords(withVectors.at(dice.nextInt(1 << 30))));
    kinds.put("viewers", () -> inOwnWords(keywords.at(dice.nextInt(1 << 30))));
    kinds.put("viewers-counted", () -> inOwnWords(keywords.at(dice.nextInt(1 << 30)).withCounts()));
    kinds.put("one-word", () -> boosted(words(1)));
    kinds.put("two-words", () -> boosted(words(2)));
    kinds.put("three-words", () -> boosted(words(3)));
    kinds.put("any-of-three", () -> boosted(words(3)).put("match", "any"));
    kinds.put("best-of-two", () -> boosted(words(2)).put("match", "best"));
    kinds.put("best-of-four", () -> boosted(words(4)).put("match", "best"));
    kinds.put("three-of-four", () -> boosted(words(4)).put("min_match", 0.75));
    kinds.put("explain", () -> boosted(words(2)).put("explain", true));
    kinds.put("suggest", () -> boosted(longWord() + "x " + words(1)).put("suggest", true));
    kinds.put(
        "prefix-with-typos",
        () -> boosted(start(longWord(), 5)).put("prefix", true).put("typos", true));
    kinds.put(
        "prefix-in-title",
        () -> boosted(start(words(1), 1)).put("prefix", true).put("search_in", "catalog.title"));
    kinds.put("commonest", () -> boosted(Vocabulary.word(0)));
    kinds.put("two-commonest", () -> boosted(Vocabulary.word(0) + " " + Vocabulary.word(1)));
    kinds.put("plain-word", () -> with("{}").put("q", words(1)));
    kinds.put("sorted", () -> search(words(1), true));
    kinds.put("sorted-commonest", () -> search(Vocabulary.word(0), true));
    kinds.put("sorted-everything", () -> with("{'sort':['engagement.views:desc']}"));
    kinds.put(
        "sorted-by-keyword", () -> with("{'sort':['catalog.creator_id']}").put("q", words(1)));
    kinds.put("phrase", () -> boosted('"' + words(2) + '"'));
    kinds.put("prefix-of-one", () -> boosted(start(words(1), 1)).put("prefix", true));
    kinds.put("prefix-unfiltered", () -> with("{'prefix':true}").put("q", start(words(1), 1)));
    kinds.put(
        "word-and-prefix",
        () -> boosted(words(1) + " " + start(longWord(), 3)).put("prefix", true));
    kinds.put("typos", () -> boosted(longWord() + "x " + words(1)).put("typos", true));
    kinds.put(
        "highlight",
        () ->
            boosted(words(2))
                .setAll(with("{'highlight':['catalog.title','catalog.description']}")));
    kinds.put("page-of-1000", () -> boosted(words(1)).put("limit", 1000));
    kinds.put("deep-page", () -> boosted(words(1)).put("offset", 5000));
    kinds.put("everything", () -> with("{}"));
    kinds.put("range", () -> with("{'filter':{'quality.score':{'gte':0.9}}}"));
    kinds.put(
        "creator",
        () -> with("{'filter':{'catalog.creator_id':'c" + dice.nextInt(100_000) + "'}}"));
    kinds.put("id", () -> with("{'filter':{'id':'" + Items.id(dice.nextInt(items)) + "'}}"));
    kinds.put("count", () -> boosted(words(1)).put("count", true));
    kinds.put("in-title", () -> boosted(words(1)).put("search_in", "catalog.title"));
    kinds.put(
        "count-in-title",
        () -> with("{'search_in':'catalog.title','count':true}").put("q", words(1)));
    kinds.put("facet", () -> with("{'facets':['catalog.category']}").put("q", words(1)));
    kinds.put("facet-of-tags", () -> with("{'facets':['tags.tags']}").put("q", words(1)));
    kinds.put("collapse", () -> boosted(words(1)).setAll(with(COLLAPSE)));
    kinds.put("boost-when", () -> boosted(words(1)).setAll(with(BOOST_WHEN)));
    kinds.put("decay", () -> boosted(words(1)).setAll(with(DECAY)));
    kinds.put("rerank", () -> boosted(words(1)).setAll(with(RERANK)));
    Supplier<ObjectNode> plainPage =
        () ->
            boosted(words(1 + dice.nextInt(3)))
                .setAll(with("{'count':true,'facets':['catalog.category','tags.tags']}"));
    kinds.put("plain-page", plainPage);
    kinds.put("page-of-any", () -> plainPage.get().put("match", "any"));
    kinds.put("results-page", () -> shaped(plainPage.get(), items));
    kinds.put("tutorial-page", () -> asInTheTutorial(shaped(plainPage.get(), items)));
    kinds.put("vector", vector);
    kinds.put(
        "vector-boost",
        () -> vector.get().setAll(with("{'boost':{'quality.score':{'weight':0.5,'max':1}}}")));
    kinds.put("vector-boost-when", () -> vector.get().setAll(with(BOOST_WHEN)));
    kinds.put("vector-unfiltered", () -> vector.get().without("filter"));
    kinds.put(
        "vector-rare",
        () ->
            vector
                .get()
                .set("filter", with("{}").put("catalog.category", Catalogue.PROBE_CATEGORY)));
    kinds.put(
        "vector-of-creator",
        () ->
            vector
                .get()
                .set("filter", with("{}").put("catalog.creator_id", "c" + dice.nextInt(100_000))));
    kinds.put("hybrid", () -> vector.get().put("q", words(2)));
  }

  private ObjectNode shaped(ObjectNode page, int items) {
    page.put("match", "best").put("pin", Items.id(dice.nextInt(items)));
    page.set("facets", with("{'catalog.category':{'ignore_own_filter':true},'tags.tags':{}}"));
    return page.setAll(with(COLLAPSE)).setAll(with(BOOST_WHEN)).setAll(with(DECAY));
  }

  private static ObjectNode asInTheTutorial(ObjectNode page) {
    page.put("typos", true).put("suggest", true).put("highlight", "catalog.title");
    return page.setAll(with(RERANK));
  }

  Map<String, Supplier<ObjectNode>> byName() {
    return kinds;
  }

  Search vectorSearch() {
    return Stream.generate(() -> withVectors.at(dice.nextInt(1 << 30)))
        .filter(search -> search.vector() != null)
        .findFirst()
        .orElseThrow();
  }

  private ObjectNode boosted(String words) {
    return search(words, false);
  }

  private ObjectNode search(String words, boolean sorted) {
    String category = Catalogue.category(dice.nextInt(Catalogue.CATEGORIES));
    return new Search(List.of(words), null, category, null, sorted, true).toJson();
  }

  private String words(int count) {
    return String.join(" ", text == null ? Vocabulary.words(dice, count) : text.words(dice, count));
  }

  private ObjectNode inOwnWords(Search search) {
    return text == null || search.vector() != null
        ? search.toJson()
        : search.toJson().put("q", words(search.words().size()));
  }

  private String longWord() {
    return Stream.generate(() -> words(1))
        .filter(word -> word.codePoints().count() >= 6)
        .findFirst()
        .orElseThrow();
  }

  private static String start(String word, int letters) {
    return word.substring(0, word.offsetByCodePoints(0, letters));
  }

  private static ObjectNode with(String json) {
    return (ObjectNode) Json.MAPPER.readTree(json.replace('\'', '"'));
  }
}
