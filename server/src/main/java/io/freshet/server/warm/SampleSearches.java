package io.freshet.server.warm;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.freshet.model.Fields;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes up searches of the usual kinds from the values of a sample. */
final class SampleSearches {
  private static final int MOST_WORDS = 3;
  private static final int LONGEST_PAGE = 50;

  private static final int TIMES_SHARED = 4;

  private record Value(String field, Object value) {}

  private final ListMultimap<FieldType, Value> values = ArrayListMultimap.create();
  private final List<String> groups;
  private final List<Value> sharedKeywords;

  /** The single shared ones of the field that has the most, which is likely to be a category. */
  private final List<Value> categories;

  private final RandomGenerator random;

  SampleSearches(Sample sample, RandomGenerator random) {
    this.random = random;
    groups = sample.configuration().groups().stream().map(GroupSpec::name).toList();
    for (GroupSpec group : sample.configuration().groups()) {
      for (Fields fields : sample.valuesOf(group)) {
        for (FieldSpec field : group.fields()) {
          Object value = field.indexed() ? fields.get(field.id()) : null;
          if (value != null) {
            values.put(field.type(), new Value(group.name() + "." + field.name(), value));
          }
        }
      }
    }
    Multiset<Value> keywords = ImmutableMultiset.copyOf(values.get(FieldType.KEYWORD));
    sharedKeywords =
        keywords.elementSet().stream()
            .filter(keyword -> keywords.count(keyword) >= TIMES_SHARED)
            .toList();
    List<Value> single =
        sharedKeywords.stream()
            .filter(keyword -> !(keyword.value() instanceof List<?> list) || list.size() == 1)
            .toList();
    categories =
        Multimaps.asMap(Multimaps.index(single, Value::field)).values().stream()
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
  }

  /**
   * Ids, or else words or a vector, with filters, and ranked by a boost or sorted, as far as the
   * fields allow.
   */
  JsonNode next() {
    return next(keyword());
  }

  private ObjectNode next(Optional<Value> wanted) {
    ObjectNode search = Json.MAPPER.createObjectNode();
    ObjectNode filter = search.putObject("filter");
    if (!oneIn(4)) {
      search.putArray("fields").add(groups.get(oneIn(3) ? random.nextInt(groups.size()) : 0));
    }
    if (oneIn(8)) {
      ArrayNode ids = filter.putArray("id");
      random.ints(1 + random.nextInt(20), 0, 1000).forEach(item -> ids.add(SampleChanges.id(item)));
      return search;
    }
    wanted.ifPresent(keyword -> filter.set(keyword.field(), json(keyword)));
    any(FieldType.LONG)
        .filter(_ -> oneIn(3))
        .ifPresent(number -> filter.putObject(number.field()).set("lte", json(number)));
    addOptions(search);
    Optional<Value> vector = any(FieldType.VECTOR).filter(_ -> oneIn(8));
    if (vector.isPresent()) {
      search
          .putObject("vector")
          .put("field", vector.get().field())
          .set("values", json(vector.get()));
      return search;
    }
    any(FieldType.TEXT).ifPresent(text -> addWords(search, text));
    if (oneIn(8)) {
      any(FieldType.LONG)
          .ifPresent(number -> search.putArray("sort").add(number.field() + ":desc"));
    } else {
      any(FieldType.DOUBLE)
          .ifPresent(number ->
              search.putObject("boost").putObject(number.field()).put("weight", 1).put("max", 1));
    }
    return search;
  }

  /**
   * The same without what costs a step for each match or each item of a large index. All ranges of
   * a field are alike, and all keywords are of one field: the index keeps the items of every filter
   * that comes again, and real ones need that room.
   */
  JsonNode nextCheap() {
    return nextCheapOrSorted().without("sort");
  }

  ObjectNode nextCheapOrSorted() {
    ObjectNode search =
        next(anyOf(categories)).without(List.of("count", "facets", "match", "prefix", "typos"));
    for (JsonNode condition : search.path("filter")) {
      if (condition instanceof ObjectNode range) {
        range.put("lte", Integer.MAX_VALUE);
      }
    }
    return search;
  }

  private void addOptions(ObjectNode search) {
    if (oneIn(4)) {
      search.put("count", true).put("limit", random.nextInt(LONGEST_PAGE));
    }
  }

  private void addWords(ObjectNode search, Value text) {
    search.put("q", someWords(text));
    if (oneIn(6)) {
      search.put("match", "any").put("prefix", true).put("typos", true);
    }
    if (oneIn(6)) {
      keyword().ifPresent(keyword -> search.putArray("facets").add(keyword.field()));
    }
  }

  private String someWords(Value text) {
    List<String> words =
        new ArrayList<>(List.of(json(text).asString().split("[^\\p{L}\\p{M}\\p{N}]+", -1)));
    Collections.shuffle(words, random);
    return String.join(
        " ", words.subList(0, Math.min(words.size(), 1 + random.nextInt(MOST_WORDS))));
  }

  /**
   * Mostly one that several records share, such as a category. A rare one leaves little to rank.
   */
  private Optional<Value> keyword() {
    return sharedKeywords.isEmpty() || oneIn(8) ? any(FieldType.KEYWORD) : anyOf(sharedKeywords);
  }

  private Optional<Value> any(FieldType type) {
    return anyOf(values.get(type));
  }

  private Optional<Value> anyOf(List<Value> some) {
    return some.isEmpty() ? Optional.empty() : Optional.of(some.get(random.nextInt(some.size())));
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  /** Of a list, the first. */
  private static JsonNode json(Value of) {
    return Json.MAPPER.valueToTree(
        of.value() instanceof List<?> list ? (list.isEmpty() ? "" : list.getFirst()) : of.value());
  }
}
