package io.freshet.search.query;

import io.freshet.model.json.Json;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Random query trees and aggregations over the items of {@link RandomSearches}. */
final class RandomTrees {
  private static final List<String> PLAIN_TEXTS =
      List.of("catalog.title", "catalog.body", "tags.caption");
  private static final List<String> NUMBERS =
      List.of("counts.views", "counts.quality", "counts.rank");

  private final RandomSearches random;
  private int names;

  RandomTrees(RandomSearches random) {
    this.random = random;
  }

  private static ObjectNode object() {
    return Json.MAPPER.createObjectNode();
  }

  private int below(int limit) {
    return random.pick(IntStream.range(0, limit).boxed().toList());
  }

  /**
   * @param plainScores whether it has only the leaves whose scores {@link BruteTrees} knows
   */
  ObjectNode tree(int depth, boolean plainScores) {
    ObjectNode node = object();
    switch (depth == 0 ? -1 : below(6)) {
      case 0, 1 -> {
        for (String key : List.of("all", "any", "any", "none")) {
          if (!random.oneIn(3)) {
            node.withArrayProperty(key).add(tree(depth - 1, plainScores));
          }
        }
        if (random.oneIn(3)) {
          node.put("at_least", below(3));
        }
      }
      case 2 ->
          node.put("others", random.pick(List.of(0.0, 0.3)))
              .putArray("best")
              .add(tree(depth - 1, plainScores))
              .add(tree(depth - 1, plainScores));
      case 3 -> {
        node.set("query", tree(depth - 1, plainScores));
        node.put("among_functions", random.pick(List.of("multiply", "sum", "max", "first")));
        node.put("with_score", random.pick(List.of("multiply", "sum", "last")));
        ArrayNode functions = node.putArray("functions");
        functions.addObject().put("weight", 3).set("filter", filter());
        functions
            .addObject()
            .put("field", "counts.quality")
            .put("curve", "square")
            .put("missing", 0.25);
        functions
            .addObject()
            .put("field", "counts.rank")
            .put("curve", "gauss")
            .put("origin", 0)
            .put("scale", 50_000);
      }
      default -> leaf(node, plainScores);
    }
    return random.oneIn(4) ? node.put("weight", random.pick(List.of(0.0, 0.5, 4.0))) : node;
  }

  private void leaf(ObjectNode node, boolean plainScores) {
    int kind = below(plainScores ? 5 : 8);
    if (kind == 0) {
      node.set("filter", filter());
      return;
    }
    node.putObject("in").put(random.pick(PLAIN_TEXTS), 2).put(random.pick(PLAIN_TEXTS), 1);
    switch (kind) {
      case 1 -> node.put("pattern", pattern(random.words(1)));
      case 5 -> node.put("phrase", random.words(2 + below(2))).put("slop", below(4));
      case 6 ->
          node.put(
                  "phrase", random.words(1 + below(2)) + " " + random.pick(List.of("a", "b", "cc")))
              .put("prefix", true)
              .put("slop", below(2));
      case 7 ->
          node.put("words", random.words(1) + "aa")
              .putObject("typos")
              .put("one_from", 0)
              .put("two_from", 6)
              .put("fixed_letters", below(2));
      default -> {
        if (random.oneIn(3)) {
          node.withObjectProperty("in").put("story.english", 1.5);
        }
        String one = random.words(1);
        String other = random.words(1);
        node.put("words", one.equals(other) || random.oneIn(2) ? one : one + " " + other);
        node.put("prefix", random.oneIn(5)).put("at_least", 1);
      }
    }
  }

  private String pattern(String word) {
    int at = below(word.length());
    return word.substring(0, at) + random.pick(List.of("?", "*")) + word.substring(at + 1);
  }

  ObjectNode filter() {
    ObjectNode filter = object();
    switch (below(9)) {
      case 0 ->
          filter
              .putObject("tags.tags")
              .put("pattern", random.pick(List.of("a*", "*1?", "?", "longer*y*")));
      case 1 -> filter.putObject(random.pick(PLAIN_TEXTS)).put("exists", random.oneIn(2));
      case 2 -> {
        ArrayNode set = filter.putArray("counts.views");
        IntStream.range(0, 12).forEach(_ -> set.add(below(60)));
      }
      case 3 ->
          filter
              .putObject("counts.place")
              .putObject("within")
              .put("meters", 1000 * below(6000) + 0.5)
              .set("of", point());
      case 4 -> {
        ObjectNode box = filter.putObject("counts.place").putObject("box");
        box.set("south_west", point().put("lat", -below(90)));
        box.set("north_east", point().put("lat", below(90)));
      }
      case 5 -> filter.putObject("not").set("query", tree(0, false));
      default -> filter = random.filter(1);
    }
    return filter;
  }

  ObjectNode point() {
    return object().put("lat", below(181) - 90).put("lon", below(361) - 180);
  }

  ObjectNode sortKey() {
    ObjectNode key = object().put("order", random.pick(List.of("asc", "desc")));
    if (random.oneIn(4)) {
      return key.put("field", "counts.place").set("from", point());
    }
    String field =
        random.pick(List.of("tags.tags", "catalog.category", "counts.quality", "counts.rank"));
    key.put("field", field).put("by", random.pick(List.of("min", "max")));
    return switch (below(3)) {
      case 0 -> key.put("missing", "first");
      case 1 -> field.startsWith("counts") ? key.put("missing_as", 0) : key.put("missing_as", "ab");
      default -> key;
    };
  }

  ObjectNode aggregations(int levels) {
    ObjectNode all = object();
    for (int left = 1 + below(2); left > 0; left--) {
      ObjectNode one = all.putObject("n" + names++);
      int kind = levels == 0 ? 0 : below(6);
      switch (kind) {
        case 0 -> one.put("stats", random.pick(NUMBERS));
        case 1 ->
            one.put("histogram", "counts.quality")
                .put("interval", 0.375)
                .put("offset", 0.125)
                .put("min_count", below(2));
        case 2 -> {
          ObjectNode between = one.put("ranges", "counts.views").putObject("between");
          between.putObject("low").put("to", 30);
          between.putObject("high").put("from", 20);
        }
        case 3 -> one.putObject("filters").set("one", filter()).set("two", filter());
        default ->
            one.put("values", random.pick(List.of("tags.tags", "catalog.category", "counts.views")))
                .put("size", 1 + below(4));
      }
      if (kind > 0 && !random.oneIn(3)) {
        one.set("aggregations", aggregations(levels - 1));
      }
      if (one.has("values")) {
        addSettingsOfValues(one);
      }
    }
    return all;
  }

  private void addSettingsOfValues(ObjectNode values) {
    boolean isKeyword = !values.get("values").asString().startsWith("counts");
    switch (below(7)) {
      case 0 ->
          values
              .putObject("order")
              .put("by", "key")
              .put("order", random.pick(List.of("asc", "desc")));
      case 1 -> values.putObject("order").put("by", "count").put("order", "asc");
      case 2 -> {
        values.withObjectProperty("aggregations").putObject("by").put("stats", "counts.rank");
        values.putObject("order").put("by", "sum").put("of", "by").put("order", "desc");
      }
      case 3 -> values.set("missing", Json.MAPPER.valueToTree(isKeyword ? "ab" : 7));
      case 4 ->
          values.set(
              "include",
              isKeyword ? object().put("pattern", "a*") : values.arrayNode().add(1).add(2));
      default -> {}
    }
  }
}
