package io.freshet.search.query;

import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import tools.jackson.databind.JsonNode;

/**
 * What {@code docs/reference/aggregations.md} says that aggregations give, worked out from records.
 */
final class BruteAggregations {
  private record Bucket(Object key, List<ItemRecord> items) {}

  private BruteAggregations() {}

  /** As it is read from a reply. */
  static JsonNode of(JsonNode aggregations, List<ItemRecord> items) {
    return Json.readTree(Json.MAPPER.writeValueAsBytes(all(aggregations, items)));
  }

  private static Map<String, Object> all(JsonNode aggregations, List<ItemRecord> items) {
    Map<String, Object> results = new LinkedHashMap<>();
    aggregations.properties().forEach(one -> results.put(one.getKey(), one(one.getValue(), items)));
    return results;
  }

  private static Map<String, Object> one(JsonNode asked, List<ItemRecord> items) {
    if (asked.has("stats")) {
      return stats(asked.get("stats").asString(), items);
    }
    Map<String, Object> result = new LinkedHashMap<>();
    List<Bucket> buckets = buckets(asked, items);
    if (asked.has("values")) {
      int size = Math.min(buckets.size(), asked.get("size").asInt());
      result.put(
          "others", buckets.stream().skip(size).mapToInt(bucket -> bucket.items.size()).sum());
      result.put("exact", true);
      buckets = buckets.subList(0, size);
    }
    List<Object> shown = new ArrayList<>();
    for (Bucket bucket : buckets) {
      Map<String, Object> one =
          new LinkedHashMap<>(Map.of("key", bucket.key, "count", bucket.items.size()));
      if (asked.has("aggregations")) {
        one.put("aggregations", all(asked.get("aggregations"), bucket.items));
      }
      shown.add(one);
    }
    result.put("buckets", shown);
    return result;
  }

  private static Map<String, Object> stats(String field, List<ItemRecord> items) {
    List<Object> values =
        items.stream().flatMap(item -> BruteForce.values(item, field).stream()).toList();
    BigDecimal sum = sum(field, items);
    Map<String, Object> stats = new LinkedHashMap<>();
    stats.put("count", values.size());
    stats.put(
        "sum",
        field.equals("counts.quality") ? (Object) sum.doubleValue() : sum.toBigIntegerExact());
    if (!values.isEmpty()) {
      stats.put("min", Collections.min(values, BruteForce::compare));
      stats.put("max", Collections.max(values, BruteForce::compare));
      stats.put(
          "avg",
          sum.divide(BigDecimal.valueOf(values.size()), MathContext.DECIMAL128).doubleValue());
    }
    return stats;
  }

  private static BigDecimal sum(String field, List<ItemRecord> items) {
    return items.stream()
        .flatMap(item -> BruteForce.values(item, field).stream())
        .map(value ->
            value instanceof Long whole ? new BigDecimal(whole) : new BigDecimal((Double) value))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static List<Bucket> buckets(JsonNode asked, List<ItemRecord> items) {
    List<Bucket> buckets = new ArrayList<>();
    BiConsumer<Object, JsonNode> addPassing =
        (key, filter) ->
            buckets.add(
                new Bucket(
                    key, items.stream().filter(item -> BruteForce.passes(item, filter)).toList()));
    asked
        .path("filters")
        .properties()
        .forEach(one -> addPassing.accept(one.getKey(), one.getValue()));
    if (asked.has("ranges")) {
      addPassing.accept("low", TestCluster.json("{'counts.views':{'lt':30}}"));
      addPassing.accept("high", TestCluster.json("{'counts.views':{'gte':20}}"));
    }
    if (asked.has("histogram")) {
      for (double start = -1; start <= 1; start += 0.375) {
        addPassing.accept(
            start,
            TestCluster.json(
                "{'counts.quality':{'gte':%s,'lt':%s}}".formatted(start, start + 0.375)));
      }
      buckets.removeIf(bucket -> bucket.items.size() < asked.get("min_count").asInt());
      for (List<Bucket> fromAnEnd : List.of(buckets, buckets.reversed())) {
        while (!fromAnEnd.isEmpty() && fromAnEnd.getFirst().items.isEmpty()) {
          fromAnEnd.removeFirst();
        }
      }
    }
    return asked.has("values") ? byValue(asked, items) : buckets;
  }

  private static List<Bucket> byValue(JsonNode asked, List<ItemRecord> items) {
    Map<Object, List<ItemRecord>> holders = new TreeMap<>(BruteForce::compare);
    JsonNode missing = asked.path("missing");
    for (ItemRecord item : items) {
      List<Object> values = BruteForce.values(item, asked.get("values").asString());
      if (values.isEmpty() && asked.has("missing")) {
        values = List.of(missing.isString() ? missing.asString() : (Object) missing.asLong());
      }
      values.forEach(value -> holders.computeIfAbsent(value, _ -> new ArrayList<>()).add(item));
    }
    if (asked.has("include")) {
      holders
          .keySet()
          .removeIf(key ->
              key instanceof String text ? !text.startsWith("a") : !List.of(1L, 2L).contains(key));
    }
    List<Bucket> buckets = new ArrayList<>();
    holders.forEach((key, own) -> buckets.add(new Bucket(key, own)));
    Comparator<Bucket> rising =
        switch (asked.at("/order/by").asString("count")) {
          case "key" -> Comparator.comparing(Bucket::key, BruteForce::compare);
          case "sum" -> Comparator.comparing(bucket -> sum("counts.rank", bucket.items));
          default -> Comparator.comparingInt(bucket -> bucket.items.size());
        };
    buckets.sort(
        asked.at("/order/order").asString("desc").equals("asc") ? rising : rising.reversed());
    return buckets;
  }
}
