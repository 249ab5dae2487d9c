package io.freshet.search.query;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import io.freshet.search.query.wire.WordCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What {@code docs/reference/queries.md} says that a tree means, worked out item by item from its
 * JSON.
 */
final class BruteTrees {
  private static final double EARTH_METERS = 6_371_008.7714;

  private final IdentityHashMap<JsonNode, BruteWords> leaves = new IdentityHashMap<>();
  private WordCounts table = WordCounts.getDefaultInstance();

  BruteTrees by(WordCounts counts) {
    table = counts;
    leaves.clear();
    return this;
  }

  boolean matches(ItemRecord item, JsonNode node) {
    if (node.has("filter")) {
      return BruteForce.passes(item, node.get("filter"));
    }
    if (node.has("query")) {
      return matches(item, node.get("query"));
    }
    if (node.has("in")) {
      return (node.has("words") && !node.has("typos"))
          ? leaf(node).matches(item)
          : node.get("in").propertyNames().stream()
              .anyMatch(field -> isIn(wordsOf(item, field), node));
    }
    int least = node.path("at_least").asInt(node.has("any") || node.has("best") ? 1 : 0);
    return matching(item, node.path("all")).size() == node.path("all").size()
        && matching(item, node.path("none")).isEmpty()
        && matching(item, node.path(node.has("best") ? "best" : "any")).size() >= least;
  }

  private List<JsonNode> matching(ItemRecord item, JsonNode branches) {
    return branches.valueStream().filter(branch -> matches(item, branch)).toList();
  }

  private BruteWords leaf(JsonNode node) {
    return leaves.computeIfAbsent(
        node,
        _ -> {
          ObjectNode flat = Json.MAPPER.createObjectNode().put("match", "any").put("is_leaf", true);
          flat.set("q", node.get("words"))
              .set("search_in", node.get("in"))
              .set("prefix", node.get("prefix"));
          BruteWords words = new BruteWords(flat);
          words.use(table);
          return words;
        });
  }

  private static List<String> wordsOf(ItemRecord item, String field) {
    return BruteForce.values(item, field).stream()
        .flatMap(text -> Splitter.on(' ').omitEmptyStrings().splitToStream((String) text))
        .toList();
  }

  private static boolean isIn(List<String> text, JsonNode leaf) {
    if (leaf.has("pattern")) {
      return text.stream().anyMatch(fitting(leaf.get("pattern")));
    }
    if (leaf.has("phrase")) {
      List<String> phrase = List.of(leaf.get("phrase").asString().split(" "));
      return canPlace(text, phrase, leaf, new ArrayList<>());
    }
    String typed = leaf.get("words").asString();
    int fixed = leaf.at("/typos/fixed_letters").asInt();
    return text.stream()
        .anyMatch(word ->
            word.startsWith(typed.substring(0, fixed))
                && edits(typed.substring(fixed), word.substring(fixed))
                    <= (typed.length() < 6 ? 1 : 2));
  }

  static Predicate<String> fitting(JsonNode wildcard) {
    return Pattern.compile(wildcard.asString().replace("?", ".").replace("*", ".*"), Pattern.DOTALL)
        .asMatchPredicate();
  }

  /** Tries every way to give the next word of a phrase a place of its own. */
  private static boolean canPlace(
      List<String> text, List<String> phrase, JsonNode leaf, List<Integer> places) {
    int next = places.size();
    IntSummaryStatistics shifts =
        IntStream.range(0, next).map(i -> places.get(i) - i).summaryStatistics();
    int slop = leaf.get("slop").asInt();
    if (next > 0 && shifts.getMax() - shifts.getMin() > slop) {
      return false;
    }
    if (next == phrase.size()) {
      return true;
    }
    boolean mayGoOn = leaf.has("prefix") && next == phrase.size() - 1;
    int from = next == 0 ? 0 : Math.max(0, shifts.getMax() - slop + next);
    int to = next == 0 ? text.size() : Math.min(text.size(), shifts.getMin() + slop + next + 1);
    for (int place = from; place < to; place++) {
      String word = text.get(place);
      if ((mayGoOn ? word.startsWith(phrase.get(next)) : word.equals(phrase.get(next)))
          && !places.contains(place)) {
        places.add(place);
        if (canPlace(text, phrase, leaf, places)) {
          return true;
        }
        places.removeLast();
      }
    }
    return false;
  }

  private static int edits(String one, String other) {
    int[][] costs = new int[one.length() + 1][other.length() + 1];
    for (int i = 0; i <= one.length(); i++) {
      for (int j = 0; j <= other.length(); j++) {
        if (i == 0 || j == 0) {
          costs[i][j] = i + j;
          continue;
        }
        int replace = costs[i - 1][j - 1] + (one.charAt(i - 1) == other.charAt(j - 1) ? 0 : 1);
        costs[i][j] = Math.min(replace, 1 + Math.min(costs[i - 1][j], costs[i][j - 1]));
        if (i > 1
            && j > 1
            && one.charAt(i - 1) == other.charAt(j - 2)
            && one.charAt(i - 2) == other.charAt(j - 1)) {
          costs[i][j] = Math.min(costs[i][j], costs[i - 2][j - 2] + 1);
        }
      }
    }
    return costs[one.length()][other.length()];
  }

  /** For an item that matches. */
  double score(ItemRecord item, JsonNode node) {
    return node.path("weight").asDouble(1) * unweighted(item, node);
  }

  private double unweighted(ItemRecord item, JsonNode node) {
    if (node.has("filter") || node.has("pattern")) {
      return 1;
    }
    if (node.has("words")) {
      return leaf(node).score(item);
    }
    if (node.has("query")) {
      List<Double> values = new ArrayList<>();
      if (BruteForce.passes(item, node.at("/functions/0/filter"))) {
        values.add(3.0);
      }
      values.add(Math.pow(number(item, "counts.quality", 0.25), 2));
      values.add(Math.pow(0.5, Math.pow(number(item, "counts.rank", 0) / 50_000, 2)));
      double factor = combine(node.get("among_functions"), values);
      return combine(node.get("with_score"), List.of(score(item, node.get("query")), factor));
    }
    double[] scores =
        Stream.of("all", "any", "best")
            .flatMap(key -> matching(item, node.path(key)).stream())
            .mapToDouble(branch -> score(item, branch))
            .toArray();
    double best = Arrays.stream(scores).max().orElse(0);
    return best + node.path("others").asDouble(1) * (Arrays.stream(scores).sum() - best);
  }

  private static double number(ItemRecord item, String field, double missing) {
    return ((Number) Iterables.getFirst(BruteForce.values(item, field), missing)).doubleValue();
  }

  private static double combine(JsonNode how, List<Double> values) {
    return switch (how.asString()) {
      case "multiply" -> values.stream().reduce(1.0, (one, other) -> one * other);
      case "sum" -> values.stream().reduce(0.0, Double::sum);
      case "max" -> Collections.max(values);
      case "first" -> values.getFirst();
      default -> values.getLast();
    };
  }

  static double meters(Object stored, JsonNode from) {
    JsonNode to = TestCluster.json((String) stored);
    double[] one = direction(from);
    double[] other = direction(to);
    double chord =
        Math.sqrt(IntStream.range(0, 3).mapToDouble(i -> Math.pow(one[i] - other[i], 2)).sum());
    return 2 * EARTH_METERS * Math.asin(Math.min(1, chord / 2));
  }

  private static double[] direction(JsonNode point) {
    double lat = Math.toRadians(point.get("lat").asDouble());
    double lon = Math.toRadians(point.get("lon").asDouble());
    return new double[] {
      Math.cos(lat) * Math.cos(lon), Math.cos(lat) * Math.sin(lon), Math.sin(lat)
    };
  }

  static boolean isInBox(Object stored, JsonNode box) {
    JsonNode point = TestCluster.json((String) stored);
    double lat = point.get("lat").asDouble();
    double west = box.at("/south_west/lon").asDouble();
    double east = box.at("/north_east/lon").asDouble();
    double lon = point.get("lon").asDouble();
    return lat >= box.at("/south_west/lat").asDouble()
        && lat <= box.at("/north_east/lat").asDouble()
        && (west <= east ? lon >= west && lon <= east : lon >= west || lon <= east);
  }

  /** What an item is sorted by; null if it has nothing. */
  static Object sortValue(ItemRecord item, JsonNode key) {
    List<Object> values = BruteForce.values(item, key.get("field").asString());
    if (values.isEmpty()) {
      JsonNode missing = key.path("missing_as");
      return missing.isString() ? missing.asString() : missing.isNumber() ? (Object) 0.0 : null;
    }
    Comparator<Object> rising = BruteForce::compare;
    Object value =
        key.path("by").asString("").equals("max")
            ? Collections.max(values, rising)
            : Collections.min(values, rising);
    return key.has("from")
        ? (Object) meters(value, key.get("from"))
        : value instanceof Number number ? number.doubleValue() : value;
  }
}
