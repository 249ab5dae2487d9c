package io.freshet.search.query;

import com.google.common.collect.ImmutableMap;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.query.wire.WordCounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import tools.jackson.databind.JsonNode;

/** The part of {@link BruteForce} that matches and scores words. */
final class BruteWords {
  /**
   * A word or a phrase as it was typed, or one that stands in for it.
   *
   * @param isQuoted whether it needs a field with phrases
   */
  private record Reading(
      List<String> words, boolean prefix, int typos, boolean isQuoted, int firstStemmed) {
    Reading(List<String> words, boolean prefix, int typos, boolean isQuoted) {
      this(words, prefix, typos, isQuoted, 0);
    }

    static Reading of(List<String> words) {
      return new Reading(words, false, 0, false);
    }
  }

  private record Clause(Reading typed, List<Reading> others) {}

  private static final Map<String, Analyzer> ANALYZERS =
      ImmutableMap.of(
          "story.english", new EnglishAnalyzer(CharArraySet.EMPTY_SET),
          "story.french", new FrenchAnalyzer(CharArraySet.EMPTY_SET));

  /** Two words, each typed in two parts. */
  private static final int LONGEST_SYNONYM = 4;

  private static final Map<List<String>, String> STEMS = new HashMap<>();

  private final JsonNode request;
  private final String match;
  private final Map<String, Double> weights = new LinkedHashMap<>();
  private final List<Reading> typed = new ArrayList<>();
  private final Map<Reading, Clause> wanted = new LinkedHashMap<>();
  private final Map<String, Long> holders = new HashMap<>();
  private final Map<Reading, Double> rarities = new HashMap<>();
  private final Map<Reading, Double> likeRarities = new HashMap<>();
  private final Map<Reading, List<Reading>> stemmed = new HashMap<>();
  private final IdentityHashMap<ItemRecord, Long> clausesMet = new IdentityHashMap<>();
  private WordCounts table = WordCounts.getDefaultInstance();

  // Of the item that was read last, by field.
  private final Map<String, List<String>> texts = new HashMap<>();
  private final Map<String, List<String>> stemmedTexts = new HashMap<>();

  BruteWords(JsonNode request) {
    this.request = request;
    match = request.path("match").asString(request.has("min_match") ? "any" : "all");
    if (request.has("search_in")) {
      request
          .get("search_in")
          .properties()
          .forEach(at -> weights.put(at.getKey(), at.getValue().asDouble()));
    } else {
      weights.put("catalog.title", 3.0);
      weights.put("catalog.body", 1.0);
      weights.put("tags.caption", 1.0);
      weights.put("story.english", 2.0);
      weights.put("story.french", 1.0);
    }
    readQuery(request.path("q").asString(""));
    typed.forEach(word -> wanted.putIfAbsent(word, new Clause(word, new ArrayList<>())));
    List<Reading> unquoted = typed.stream().filter(word -> !word.isQuoted()).toList();
    boolean respaces = match.equals("best") || request.path("typos").asBoolean(false);
    addSynonyms(unquoted, respaces);
    if (respaces) {
      addSpacings(unquoted);
    }
  }

  private void readQuery(String q) {
    int afterPhrase = q.lastIndexOf('"') + 1;
    if (afterPhrase > 0) {
      typed.add(new Reading(split(q.substring(1, afterPhrase - 1)), false, 0, true));
    }
    List<String> words = split(q.substring(afterPhrase));
    for (int i = 0; i < words.size(); i++) {
      int letters = words.get(i).length();
      boolean prefix =
          request.path("prefix").asBoolean(false) && i == words.size() - 1 && !q.endsWith(" ");
      int typos = !request.path("typos").asBoolean(false) || letters < 5 ? 0 : letters < 9 ? 1 : 2;
      typed.add(new Reading(List.of(words.get(i)), prefix, typos, false));
    }
  }

  private void addSynonyms(List<Reading> unquoted, boolean respaces) {
    List<String> words = unquoted.stream().map(word -> word.words().getFirst()).toList();
    for (List<String> set : TestCluster.CONFIGURATION.synonyms().sets()) {
      for (int from = 0; from < words.size(); from++) {
        for (int to = from + 1; to <= Math.min(words.size(), from + LONGEST_SYNONYM); to++) {
          List<Reading> asked = spellings(words.subList(from, to), respaces);
          for (String one : set) {
            boolean isAsked = !Collections.disjoint(spellings(split(one), respaces), asked);
            for (String other : set) {
              if (isAsked && !other.equals(one)) {
                standIn(Reading.of(split(other)), unquoted.subList(from, to));
              }
            }
          }
        }
      }
    }
  }

  private List<Reading> spellings(List<String> words, boolean respaces) {
    List<Reading> spellings = new ArrayList<>();
    for (List<String> spaced : respaces ? withNeighboursJoined(words) : List.of(words)) {
      spellings.add(Reading.of(spaced));
      spellings.addAll(stemmed(Reading.of(spaced)));
    }
    return spellings;
  }

  private static List<List<String>> withNeighboursJoined(List<String> words) {
    if (words.isEmpty()) {
      return List.of(words);
    }
    List<List<String>> all = new ArrayList<>();
    for (int taken = 1; taken <= Math.min(2, words.size()); taken++) {
      String first = String.join("", words.subList(0, taken));
      for (List<String> rest : withNeighboursJoined(words.subList(taken, words.size()))) {
        all.add(Stream.concat(Stream.of(first), rest.stream()).toList());
      }
    }
    return all;
  }

  private void addSpacings(List<Reading> unquoted) {
    for (int i = 0; i < unquoted.size(); i++) {
      String word = unquoted.get(i).words().getFirst();
      for (int cut = 1; cut < word.length(); cut++) {
        List<String> parts = List.of(word.substring(0, cut), word.substring(cut));
        standIn(new Reading(parts, false, 0, false, 1), unquoted.subList(i, i + 1));
      }
      if (i + 1 < unquoted.size()) {
        Reading next = unquoted.get(i + 1);
        standIn(
            new Reading(List.of(word + next.words().getFirst()), next.prefix(), 0, false),
            unquoted.subList(i, i + 2));
      }
    }
  }

  private void standIn(Reading other, List<Reading> words) {
    words.forEach(word -> wanted.get(word).others().add(other));
  }

  void use(WordCounts counts) {
    table = counts;
    for (int i = 0; i < table.getWordsCount(); i++) {
      holders.put(table.getWords(i), table.getCounts(i));
    }
  }

  private void read(ItemRecord item) {
    for (String field : weights.keySet()) {
      texts.put(field, words(item, field));
      if (ANALYZERS.containsKey(field)) {
        stemmedTexts.put(field, stems(texts.get(field), field));
      }
    }
  }

  boolean matches(ItemRecord item) {
    double share = match.equals("all") ? 1 : request.path("min_match").asDouble(0.001);
    read(item);
    return met().count() >= share * wanted.size()
        && split(request.path("without").asString("")).stream()
            .noneMatch(word -> occurs(Reading.of(List.of(word))));
  }

  boolean comesFirst(ItemRecord item) {
    return isBest()
        && wanted.size()
            == clausesMet.computeIfAbsent(
                item,
                _ -> {
                  read(item);
                  return met().count();
                });
  }

  private boolean isBest() {
    return match.equals("best") && wanted.size() > 1;
  }

  private Stream<Clause> met() {
    return wanted.values().stream()
        .filter(
            clause -> occurs(clause.typed()) || clause.others().stream().anyMatch(this::occurs));
  }

  private boolean occurs(Reading reading) {
    for (String field : weights.keySet()) {
      if (occurrences(reading, field) > 0) {
        return true;
      }
      for (Reading stem : stemmed(reading)) {
        if (occurrences(stem, field) > 0) {
          return true;
        }
      }
    }
    return !like(reading).isEmpty();
  }

  double score(ItemRecord item) {
    if (wanted.isEmpty()) {
      return 1;
    }
    read(item);
    List<double[]> earned = wanted.values().stream().map(this::earned).toList();
    double score = 0;
    double whole = 0;
    int place = 0;
    for (String field : weights.keySet()) {
      int at = place++;
      double[] parts =
          earned.stream().mapToDouble(all -> all[at]).filter(part -> part > 0).toArray();
      double filled =
          isBest() ? Math.min(1, parts.length / Math.max(1.0, texts.get(field).size())) : 0;
      score += Arrays.stream(parts).sum() * (1 + filled);
      if (texts.get(field).equals(typed.stream().flatMap(word -> word.words().stream()).toList())) {
        whole = Math.max(whole, weights.get(field));
      }
    }
    score +=
        (request.has("is_leaf") ? 0 : 2) * whole * typed.stream().mapToDouble(this::rarity).sum();
    return isBest() ? score * size(met()) / size(wanted.values().stream()) : score;
  }

  double unreachableScore() {
    return (2 + 2)
        * typed.stream().mapToDouble(this::rarity).sum()
        * weights.values().stream().mapToDouble(weight -> weight).sum();
  }

  private double size(Stream<Clause> clauses) {
    return clauses.mapToDouble(clause -> Math.min(1, rarity(clause.typed()))).sum();
  }

  /** What the clause's best form earns in each field. */
  private double[] earned(Clause clause) {
    List<double[]> forms = new ArrayList<>();
    int times = Collections.frequency(typed, clause.typed());
    double rarity = rarity(clause.typed());
    addEarnings(clause.typed(), times, rarity, forms);
    for (Reading other : clause.others()) {
      addEarnings(other, 0.9 * times, Math.min(rarity, rarity(other)), forms);
    }
    return Collections.max(forms, Comparator.comparingDouble(form -> Arrays.stream(form).sum()));
  }

  private void addEarnings(Reading reading, double share, double rarity, List<double[]> into) {
    into.add(byField(reading, share * rarity));
    for (String word : like(reading)) {
      double own = Math.min(rarity, likeRarities.computeIfAbsent(reading, this::likeRarity));
      into.add(byField(Reading.of(List.of(word)), 0.5 * share * own));
    }
    stemmed(reading).forEach(stem -> into.add(byField(stem, 0.9 * share * rarity)));
  }

  private double[] byField(Reading form, double factor) {
    return weights.keySet().stream()
        .mapToDouble(field -> {
          int count = occurrences(form, field);
          double length = count == 0 ? 0 : texts.get(field).size() / meanLength(field);
          double b = isBest() ? 0.4 : 0.75;
          return factor * weights.get(field) * count / (count + 1.2 * (1 - b + b * length));
        })
        .toArray();
  }

  private double meanLength(String name) {
    String[] parts = name.split("\\.");
    GroupSpec group = TestCluster.CONFIGURATION.group(parts[0]);
    return table.getFieldsList().stream()
        .filter(field -> field.getField() == (group.id() << 16 | group.field(parts[1]).id()))
        .mapToDouble(field -> (double) field.getWords() / field.getSamples())
        .sum();
  }

  private double rarity(Reading reading) {
    return rarities.computeIfAbsent(
        reading,
        _ ->
            stemmed(reading).stream()
                .mapToDouble(this::ownRarity)
                .reduce(ownRarity(reading), Math::min));
  }

  private double ownRarity(Reading form) {
    return form.words().stream()
        .map(word -> word.replace("story.english", "\1en").replace("story.french", "\1fr"))
        .mapToDouble(word -> rarity(holders.getOrDefault(word, 1L)))
        .sum();
  }

  private double likeRarity(Reading reading) {
    return rarity(
        holders.keySet().stream()
            .filter(word -> isLike(reading, word))
            .mapToLong(holders::get)
            .max()
            .orElse(1));
  }

  private double rarity(long with) {
    return Math.log(1 + (table.getItems() - with + 0.5) / (with + 0.5));
  }

  /** As the stems of each searched field that has a language. */
  private List<Reading> stemmed(Reading reading) {
    return stemmed.computeIfAbsent(reading, _ -> stemmedFrom(reading, reading.firstStemmed()));
  }

  private List<Reading> stemmedFrom(Reading reading, int first) {
    List<Reading> forms = new ArrayList<>();
    for (String field : weights.keySet()) {
      if (ANALYZERS.containsKey(field)) {
        List<String> words = new ArrayList<>(reading.words().subList(0, first));
        words.addAll(stems(reading.words().subList(first, reading.words().size()), field));
        forms.add(new Reading(words, false, 0, reading.isQuoted()));
      }
    }
    return forms;
  }

  private int occurrences(Reading form, String field) {
    List<String> words = texts.get(field);
    List<String> stems = stemmedTexts.getOrDefault(field, words);
    int count = 0;
    for (int at = 0; at + form.words().size() <= words.size(); at++) {
      boolean isHere = !(form.isQuoted() && field.equals("catalog.body"));
      for (int i = 0; isHere && i < form.words().size(); i++) {
        String word = form.words().get(i);
        isHere = word.equals(words.get(at + i)) || word.equals(stems.get(at + i));
      }
      count += isHere ? 1 : 0;
    }
    return count;
  }

  /** The item's completions and near spellings of a word, in the order of its text. */
  private List<String> like(Reading reading) {
    return !reading.prefix() && reading.typos() == 0
        ? List.of()
        : weights.keySet().stream()
            .flatMap(field -> texts.get(field).stream())
            .filter(word -> isLike(reading, word) && !word.equals(reading.words().getFirst()))
            .toList();
  }

  private static boolean isLike(Reading reading, String word) {
    String start = reading.words().getFirst();
    return word.charAt(0) == start.charAt(0)
        && IntStream.rangeClosed(reading.prefix() ? 1 : word.length(), word.length())
            .anyMatch(end -> isNear(word.substring(1, end), start.substring(1), reading.typos()));
  }

  /** Whether so many insertions, removals, replacements or swaps of neighbours make them equal. */
  private static boolean isNear(String one, String other, int edits) {
    if (edits < 0 || one.isEmpty() || other.isEmpty()) {
      return one.length() + other.length() <= edits;
    }
    if (one.charAt(0) == other.charAt(0)) {
      return isNear(one.substring(1), other.substring(1), edits);
    }
    boolean swapped =
        one.length() > 1
            && other.length() > 1
            && one.charAt(0) == other.charAt(1)
            && one.charAt(1) == other.charAt(0);
    return isNear(one.substring(1), other, edits - 1)
        || isNear(one, other.substring(1), edits - 1)
        || isNear(one.substring(1), other.substring(1), edits - 1)
        || (swapped && isNear(one.substring(2), other.substring(2), edits - 1));
  }

  private static List<String> words(ItemRecord item, String field) {
    return BruteForce.values(item, field).stream()
        .flatMap(text -> split((String) text).stream())
        .toList();
  }

  private static List<String> split(String text) {
    return Stream.of(text.split(" ")).filter(word -> !word.isEmpty()).toList();
  }

  /** Each is marked with its field's name, so that it equals no word. */
  private static List<String> stems(List<String> words, String field) {
    return words.stream()
        .map(word -> STEMS.computeIfAbsent(List.of(field, word), _ -> field + stem(word, field)))
        .toList();
  }

  private static String stem(String word, String field) {
    try (TokenStream stream = ANALYZERS.get(field).tokenStream("", word)) {
      stream.reset();
      stream.incrementToken();
      return stream.getAttribute(CharTermAttribute.class).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
