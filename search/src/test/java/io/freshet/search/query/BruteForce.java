package io.freshet.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.query.wire.WordCounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import tools.jackson.databind.JsonNode;

/**
 * What {@code docs/search.md} says that a request means, worked out item by item from its JSON. It
 * shares no code with the product, and knows only words of lower-case letters. It asks Lucene for
 * their stems.
 */
final class BruteForce {
  private record Clause(List<String> words, boolean prefix, int typos) {}

  private static final Map<String, Analyzer> ANALYZERS =
      ImmutableMap.of(
          "story.english", new EnglishAnalyzer(CharArraySet.EMPTY_SET),
          "story.french", new FrenchAnalyzer(CharArraySet.EMPTY_SET));
  private static final Map<List<String>, String> STEMS = new HashMap<>();

  private final JsonNode request;
  private final Map<String, Double> weights = new LinkedHashMap<>();
  private final List<Clause> wanted;
  private final Map<String, Long> holders = new HashMap<>();
  private final Map<Clause, Double> likeRarities = new HashMap<>();
  private WordCounts table = WordCounts.getDefaultInstance();

  BruteForce(JsonNode request) {
    this.request = request;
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
    wanted = clauses(request.path("q").asString(""));
  }

  private List<Clause> clauses(String q) {
    List<Clause> clauses = new ArrayList<>();
    int afterPhrase = q.lastIndexOf('"') + 1;
    if (afterPhrase > 0) {
      clauses.add(new Clause(split(q.substring(1, afterPhrase - 1)), false, 0));
    }
    List<String> words = split(q.substring(afterPhrase));
    for (int i = 0; i < words.size(); i++) {
      int letters = words.get(i).length();
      boolean prefix =
          request.path("prefix").asBoolean(false) && i == words.size() - 1 && !q.endsWith(" ");
      int typos = !request.path("typos").asBoolean(false) || letters < 5 ? 0 : letters < 9 ? 1 : 2;
      clauses.add(new Clause(List.of(words.get(i)), prefix, typos));
    }
    return List.copyOf(clauses);
  }

  boolean matches(ItemRecord item) {
    Predicate<Clause> met =
        clause ->
            weights.keySet().stream()
                .anyMatch(field ->
                    words(item, field).stream().anyMatch(word -> isLike(clause, word))
                        || forms(clause).stream()
                            .anyMatch(form -> occurrences(form, item, field) > 0));
    boolean any = request.path("match").asString("").equals("any") && !wanted.isEmpty();
    return item.visibility() == ItemRecord.Visibility.VISIBLE
        && (any ? wanted.stream().anyMatch(met) : wanted.stream().allMatch(met))
        && split(request.path("without").asString("")).stream()
            .map(word -> new Clause(List.of(word), false, 0))
            .noneMatch(met)
        && passes(item, request.path("filter"));
  }

  /** Scores from now on by this table. */
  BruteForce by(WordCounts counts) {
    table = counts;
    for (int i = 0; i < table.getWordsCount(); i++) {
      holders.put(table.getWords(i), table.getCounts(i));
    }
    return this;
  }

  double score(ItemRecord item) {
    double score = wanted.isEmpty() ? 1 : 0;
    for (Clause clause : wanted) {
      for (Clause form : forms(clause)) {
        score += rarity(form) * weight(form, item);
      }
      double bestLike =
          weights.keySet().stream()
              .flatMap(field -> words(item, field).stream())
              .filter(word -> isLike(clause, word) && !word.equals(clause.words().getFirst()))
              .mapToDouble(word -> weight(new Clause(List.of(word), false, 0), item))
              .max()
              .orElse(0);
      score +=
          bestLike == 0
              ? 0
              : 0.5 * bestLike * likeRarities.computeIfAbsent(clause, this::likeRarity);
    }
    List<String> typed = wanted.stream().flatMap(clause -> clause.words().stream()).toList();
    double whole =
        weights.keySet().stream()
            .filter(field -> words(item, field).equals(typed))
            .mapToDouble(weights::get)
            .max()
            .orElse(0);
    return (score + 2 * whole * wanted.stream().mapToDouble(this::rarity).sum()) * boost(item);
  }

  private double weight(Clause form, ItemRecord item) {
    double sum = 0;
    for (String field : weights.keySet()) {
      int count = occurrences(form, item, field);
      double length = count == 0 ? 0 : words(item, field).size() / meanLength(field);
      double weight = weights.get(field) / (ANALYZERS.containsKey(field) ? 2 : 1);
      sum += weight * count / (count + 1.2 * (0.25 + 0.75 * length));
    }
    return sum;
  }

  private double meanLength(String name) {
    String[] parts = name.split("\\.");
    GroupSpec group = TestCluster.CONFIGURATION.group(parts[0]);
    return table.getFieldsList().stream()
        .filter(field -> field.getField() == (group.id() << 16 | group.field(parts[1]).id()))
        .mapToDouble(field -> (double) field.getWords() / field.getSamples())
        .sum();
  }

  private double rarity(Clause form) {
    return form.words().stream()
        .map(word -> word.replace("story.english", "\1en").replace("story.french", "\1fr"))
        .mapToDouble(word -> rarity(holders.getOrDefault(word, 1L)))
        .sum();
  }

  private double likeRarity(Clause clause) {
    return rarity(
        holders.keySet().stream()
            .filter(word -> isLike(clause, word))
            .mapToLong(holders::get)
            .max()
            .orElse(1));
  }

  private double rarity(long with) {
    return Math.log(1 + (table.getItems() - with + 0.5) / (with + 0.5));
  }

  private double boost(ItemRecord item) {
    double factor = 1;
    for (Map.Entry<String, JsonNode> boost : request.path("boost").properties()) {
      JsonNode settings = boost.getValue();
      double min = settings.path("min").asDouble(0);
      for (Object value : values(item, boost.getKey())) {
        double above = Math.max(0, ((Number) value).doubleValue() - min);
        double share =
            settings.has("half")
                ? above / (above + settings.get("half").asDouble() - min)
                : Math.min(1, above / (settings.get("max").asDouble() - min));
        factor += settings.get("weight").asDouble() * share;
      }
    }
    return factor;
  }

  Comparator<ItemRecord> sortOrder() {
    Comparator<ItemRecord> order = (_, _) -> 0;
    for (JsonNode key : request.get("sort")) {
      String[] parts = key.asString().split(":");
      Comparator<Object> rising = BruteForce::compare;
      Comparator<Object> direction = parts[1].equals("asc") ? rising : rising.reversed();
      order =
          order.thenComparing(
              item -> values(item, parts[0]).stream().min(direction).orElse(null),
              Comparator.nullsLast(direction));
    }
    return order.thenComparing(ItemRecord::id);
  }

  private static boolean passes(ItemRecord item, JsonNode filter) {
    return filter.properties().stream()
        .allMatch(member -> {
          JsonNode given = member.getValue();
          return switch (member.getKey()) {
            case "any" -> given.valueStream().anyMatch(part -> passes(item, part));
            case "not" -> !passes(item, given);
            case "id" -> holds(List.of(item.id().toString()), given);
            default -> holds(values(item, member.getKey()), given);
          };
        });
  }

  private static boolean holds(List<?> values, JsonNode condition) {
    if (condition.isArray()) {
      return condition.valueStream().anyMatch(choice -> holds(values, choice));
    }
    if (!condition.isObject()) {
      return values.stream().anyMatch(value -> against(value, condition) == 0);
    }
    return switch (condition.propertyNames().iterator().next()) {
      case "in" -> holds(values, condition.get("in"));
      case "all" -> condition.get("all").valueStream().allMatch(each -> holds(values, each));
      case "not" -> !holds(values, condition.get("not"));
      case "exists" -> condition.get("exists").asBoolean() != values.isEmpty();
      default ->
          values.stream()
              .anyMatch(
                  value -> condition.properties().stream().allMatch(bound -> within(value, bound)));
    };
  }

  private static boolean within(Object value, Map.Entry<String, JsonNode> bound) {
    int side = against(value, bound.getValue());
    return side == 0 ? bound.getKey().endsWith("e") : (side > 0) == bound.getKey().startsWith("g");
  }

  private static int against(Object value, JsonNode literal) {
    return switch (value) {
      case Long number -> Long.compare(number, literal.asLong());
      case Double number -> Double.compare(number, literal.asDouble());
      case Boolean flag -> Boolean.compare(flag, literal.asBoolean());
      case Instant time -> time.compareTo(Instant.parse(literal.asString()));
      default -> compare(value, literal.asString());
    };
  }

  @SuppressWarnings("unchecked")
  private static int compare(Object one, Object other) {
    return one instanceof String text
        ? Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) other).getBytes(UTF_8))
        : ((Comparable<Object>) one).compareTo(other);
  }

  /** The clause as it was typed, and as the stems of each searched field that has a language. */
  private List<Clause> forms(Clause clause) {
    return Stream.concat(
            Stream.of(clause),
            weights.keySet().stream()
                .filter(ANALYZERS::containsKey)
                .map(field -> new Clause(stems(clause.words(), field), false, 0)))
        .toList();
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

  private static int occurrences(Clause clause, ItemRecord item, String field) {
    boolean isStemmed = clause.words().getFirst().startsWith(field);
    List<String> words = isStemmed ? stems(words(item, field), field) : words(item, field);
    int length = clause.words().size();
    if (length > 1 && field.equals("catalog.body")) {
      return 0;
    }
    return (int)
        IntStream.rangeClosed(0, words.size() - length)
            .filter(at -> words.subList(at, at + length).equals(clause.words()))
            .count();
  }

  private static boolean isLike(Clause clause, String word) {
    String typed = clause.words().getFirst();
    return (clause.prefix() && word.startsWith(typed))
        || (clause.typos() > 0
            && word.charAt(0) == typed.charAt(0)
            && isNear(word.substring(1), typed.substring(1), clause.typos()));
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
    return values(item, field).stream().flatMap(text -> split((String) text).stream()).toList();
  }

  private static List<String> split(String text) {
    return Stream.of(text.split(" ")).filter(word -> !word.isEmpty()).toList();
  }

  /** The field's distinct values: none, one, or those of a list. */
  static List<Object> values(ItemRecord item, String name) {
    String[] parts = name.split("\\.");
    GroupSpec group = TestCluster.CONFIGURATION.group(parts[0]);
    Object value = item.row().cell(group.id()).fields().get(group.field(parts[1]).id());
    return value instanceof List<?> list
        ? List.copyOf(new LinkedHashSet<>(list))
        : Stream.ofNullable(value).toList();
  }

  static double cosine(float[] one, float[] other) {
    return dot(one, other) / Math.sqrt(dot(one, one) * dot(other, other));
  }

  private static double dot(float[] one, float[] other) {
    return IntStream.range(0, one.length).mapToDouble(i -> (double) one[i] * other[i]).sum();
  }
}
