package io.freshet.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ItemRecord;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.query.wire.WordCounts;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What {@code docs/reference/search.md} says that a request means, worked out item by item from its
 * JSON. It shares no code with the product, and knows only words of lower-case letters. It asks
 * Lucene for their stems.
 */
final class BruteForce {
  private final JsonNode request;
  private final BruteWords words;

  BruteForce(JsonNode request) {
    this.request = request;
    words = new BruteWords(request);
  }

  boolean matches(ItemRecord item) {
    return item.visibility() == ItemRecord.Visibility.VISIBLE
        && passes(item, request.path("filter"))
        && words.matches(item);
  }

  /** Scores from now on by this table. */
  BruteForce by(WordCounts counts) {
    words.use(counts);
    return this;
  }

  double score(ItemRecord item) {
    double highestBoost =
        1
            + request
                .path("boost")
                .valueStream()
                .mapToDouble(at -> at.get("weight").asDouble())
                .sum();
    for (JsonNode boost : request.path("boost_when")) {
      highestBoost *= Math.max(1, boost.get("factor").asDouble());
    }
    return words.score(item) * boost(item)
        + (words.comesFirst(item) ? words.unreachableScore() * highestBoost : 0);
  }

  double boost(ItemRecord item) {
    double factor = 1;
    for (Map.Entry<String, JsonNode> boost : request.path("boost").properties()) {
      JsonNode settings = boost.getValue();
      double min = settings.path("min").asDouble(0);
      for (Object value : values(item, boost.getKey())) {
        if (value instanceof Instant time) {
          long seconds =
              time.getEpochSecond()
                  - Instant.parse(settings.get("origin").asString()).getEpochSecond();
          double halfLife =
              Double.parseDouble(settings.get("half_life").asString().replace("s", ""));
          factor += settings.get("weight").asDouble() * Math.pow(0.5, Math.abs(seconds) / halfLife);
          continue;
        }
        double above = Math.max(0, ((Number) value).doubleValue() - min);
        double share =
            settings.has("half")
                ? above / (above + settings.get("half").asDouble() - min)
                : Math.min(1, above / (settings.get("max").asDouble() - min));
        factor += settings.get("weight").asDouble() * share;
      }
    }
    for (JsonNode boost : request.path("boost_when")) {
      factor *= passes(item, boost.get("filter")) ? boost.get("factor").asDouble() : 1;
    }
    return factor;
  }

  Comparator<ItemRecord> sortOrder() {
    Comparator<ItemRecord> order = Comparator.comparing(item -> !words.comesFirst(item));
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

  static boolean passes(ItemRecord item, JsonNode filter) {
    return filter.properties().stream()
        .allMatch(member -> {
          JsonNode given = member.getValue();
          return switch (member.getKey()) {
            case "any" -> given.valueStream().anyMatch(part -> passes(item, part));
            case "not" -> !passes(item, given);
            case "query" -> new BruteTrees().matches(item, given);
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
      case "pattern" ->
          values.stream()
              .map(String.class::cast)
              .anyMatch(BruteTrees.fitting(condition.get("pattern")));
      case "within" ->
          values.stream()
              .anyMatch(at ->
                  BruteTrees.meters(at, condition.at("/within/of"))
                      <= condition.at("/within/meters").asDouble());
      case "box" -> values.stream().anyMatch(at -> BruteTrees.isInBox(at, condition.get("box")));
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
  static int compare(Object one, Object other) {
    return one instanceof String text
        ? Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) other).getBytes(UTF_8))
        : ((Comparable<Object>) one).compareTo(other);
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
