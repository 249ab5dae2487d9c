package io.freshet.search.query;

import io.freshet.model.GeoPoint;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Random items and requests over a vocabulary so small that matches, ties and typos are common. */
final class RandomSearches {
  static final List<String> FIELDS =
      List.of(
          "catalog.category",
          "catalog.at",
          "counts.views",
          "counts.quality",
          "counts.live",
          "tags.tags");
  private static final List<String> KEYWORDS =
      List.of("", "a", "a\0", "ab", "longer than eight", "longer than eighty", "é", "\uffee", "😀");

  private static final List<String> ENDINGS = List.of("s", "ing", "ed", "es");

  private final Random random;
  private final int items;
  private final boolean hasLongTexts;
  private final List<String> vocabulary;

  RandomSearches(long seed, int items) {
    this(seed, items, /* hasLongTexts= */ false);
  }

  RandomSearches(long seed, int items, boolean hasLongTexts) {
    this.hasLongTexts = hasLongTexts;
    this.items = items;
    random = new Random(seed);
    Stream<String> invented =
        Stream.generate(() ->
                random
                    .ints(random.nextInt(2, 11), 'a', 'd')
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining()))
            .limit(144);
    // These are synonyms, or one another's parts.
    vocabulary =
        Stream.concat(Stream.of("ab", "cc", "ba", "ccba", "bcb", "baab"), invented).toList();
  }

  List<ItemRecord> changes(TestCluster cluster, int count) {
    List<ItemRecord> changed = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      changed.add(change(cluster));
      cluster.records.put(changed.getLast().id(), changed.getLast());
    }
    return changed;
  }

  ItemRecord change(TestCluster cluster) {
    String id = id();
    ItemRecord held = cluster.records.get(ItemId.of(id));
    if (random.nextInt(40) == 0 || (held != null && held.row().isDeleted())) {
      return cluster.tombstone(id);
    }
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("catalog.title", words(random.nextInt(1, 6)));
    values.put("catalog.body", words(random.nextInt(oneIn(50) ? 600 : 20)));
    values.put("tags.caption", words(random.nextInt(4)));
    values.put("story.english", words(random.nextInt(oneIn(50) ? 600 : 5)));
    values.put("story.french", words(random.nextInt(3)));
    FIELDS.forEach(field -> values.put(field, value(field)));
    values.put("tags.tags", Stream.generate(this::tag).limit(random.nextInt(4)).toList());
    values.put("counts.rank", (long) Objects.hash(values.get("catalog.body"), id) % 100_000);
    values.put("embedding.vector", vector());
    values.keySet().removeIf(_ -> random.nextInt(8) == 0);
    if (values.get("counts.rank") instanceof Long rank) {
      values.put(
          "counts.place",
          new GeoPoint(Math.floorMod(rank, 179) - 89.25, Math.floorMod(rank, 359) - 179.25)
              .toJson());
    }
    for (String field :
        hasLongTexts ? List.of("catalog.body", "story.english") : List.<String>of()) {
      if (held != null && !oneIn(5)) {
        values.remove(field);
        BruteForce.values(held, field).forEach(text -> values.put(field, text));
      } else if (oneIn(2)) {
        values.put(field, longText());
      }
    }
    ItemRecord record = cluster.record(id, values);
    return random.nextInt(10) == 0 ? TestCluster.hidden(record) : record;
  }

  /** What lies between its words takes room too, so even a few words may be long. */
  private String longText() {
    return oneIn(2)
        ? words(random.nextInt(1000, 2000))
        : words(random.nextInt(1, 4)) + " ".repeat(5000);
  }

  /** There are more tags than a column's bits hold, and than a node sends for a facet. */
  private String tag() {
    return pick(KEYWORDS) + (oneIn(2) ? "" : random.nextInt(1 + random.nextInt(items / 40)));
  }

  ObjectNode request() {
    ObjectNode request = Json.MAPPER.createObjectNode();
    if (!oneIn(5)) {
      request.put(
          "q",
          (oneIn(4) ? '"' + words(2) + "\" " : "")
              + words(random.nextInt(1, oneIn(3) ? 6 : 3))
              + (oneIn(6) ? " " : ""));
      request
          .put("match", pick(List.of("all", "any", "best")))
          .put("prefix", oneIn(4))
          .put("typos", oneIn(4));
      if (!request.get("match").asString().equals("all") && oneIn(3)) {
        request.put("min_match", pick(List.of(0.3, 0.5, 0.6, 1.0)));
      }
    }
    if (oneIn(4)) {
      request.putObject("search_in").put("catalog.title", 1).put("catalog.body", 2.5);
    } else if (oneIn(4)) {
      request.putObject("search_in").put("story.english", 1.5);
    }
    if (oneIn(6)) {
      request.put("without", words(random.nextInt(1, 3)));
    }
    if (!oneIn(3)) {
      request.set("filter", filter(2));
    }
    if (oneIn(2)) {
      ObjectNode boost = request.putObject("boost");
      boost.putObject("counts.quality").put("weight", 1).put("min", -0.5).put("max", 0.5);
      if (oneIn(2)) {
        boost.putObject("counts.views").put("weight", 0.3).put("half", 20);
      }
    }
    if (oneIn(5)) {
      request
          .withObjectProperty("boost")
          .putObject("catalog.at")
          .put("weight", 2)
          .put("half_life", "5s")
          .set("origin", literal("catalog.at"));
    }
    while (oneIn(4)) {
      request
          .withArrayProperty("boost_when")
          .addObject()
          .put("factor", pick(List.of(0.25, 1.5, 8.0)))
          .set("filter", filter(1));
    }
    if (oneIn(3)) {
      ArrayNode sort = request.putArray("sort");
      for (int keys = random.nextInt(1, 4); keys > 0; keys--) {
        sort.add(pick(FIELDS) + (oneIn(2) ? ":asc" : ":desc"));
      }
    }
    return request;
  }

  ObjectNode filter(int depth) {
    ObjectNode filter = Json.MAPPER.createObjectNode();
    for (int conditions = random.nextInt(1, 3); conditions > 0; conditions--) {
      String field = pick(FIELDS);
      switch (random.nextInt(depth > 0 ? 10 : 8)) {
        case 0 -> Stream.generate(this::id).limit(500).forEach(filter.putArray("id")::add);
        case 8 -> filter.set("not", filter(depth - 1));
        case 9 -> filter.putArray("any").add(filter(depth - 1)).add(filter(depth - 1));
        default -> filter.set(field, condition(field));
      }
    }
    return filter;
  }

  float[] vector() {
    float[] vector = new float[oneIn(10) ? 5 : 24];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) random.nextGaussian();
    }
    return vector;
  }

  boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private JsonNode condition(String field) {
    ObjectNode operators = Json.MAPPER.createObjectNode();
    ArrayNode set = operators.arrayNode().add(literal(field)).add(literal(field));
    return switch (random.nextInt(8)) {
      case 0 -> literal(field);
      case 1 -> set;
      case 2 -> operators.set(oneIn(2) ? "in" : "all", set);
      case 3 -> operators.set("not", oneIn(2) ? set : literal(field));
      case 4 -> operators.put("exists", oneIn(2));
      case 5 ->
          operators
              .set(pick(List.of("gt", "gte")), literal(field))
              .set(pick(List.of("lt", "lte")), literal(field));
      default -> operators.set(pick(List.of("gt", "gte", "lt", "lte")), literal(field));
    };
  }

  private JsonNode literal(String field) {
    Object value = value(field);
    return Json.MAPPER.valueToTree(value instanceof Instant time ? time.toString() : value);
  }

  private Object value(String field) {
    return switch (field) {
      case "catalog.at" -> Instant.ofEpochSecond(random.nextInt(-20, 20));
      case "counts.views" ->
          oneIn(10)
              ? pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE))
              : Long.valueOf(random.nextLong(-5, 60));
      case "counts.quality" -> random.nextInt(-8, 9) / 8.0;
      case "counts.live" -> random.nextBoolean();
      default -> pick(KEYWORDS);
    };
  }

  String id() {
    return "item" + random.nextInt(items);
  }

  String words(int count) {
    return Stream.generate(
            () -> vocabulary.get((int) Math.pow(vocabulary.size(), random.nextDouble()) - 1))
        .map(word -> oneIn(4) ? word + pick(ENDINGS) : word)
        .limit(count)
        .collect(Collectors.joining(" "));
  }
}
