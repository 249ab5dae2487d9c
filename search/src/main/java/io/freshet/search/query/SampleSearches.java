package io.freshet.search.query;

import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes up searches of the usual kinds from the values of some real records. */
final class SampleSearches {
  private static final int MOST_WORDS = 3;

  private record Value(String field, FieldType type, Object value) {}

  private final List<Value> values = new ArrayList<>();
  private final RandomGenerator random;

  SampleSearches(Configuration configuration, List<ItemRecord> records, RandomGenerator random) {
    this.random = random;
    for (ItemRecord record : records) {
      for (GroupSpec group : configuration.groups()) {
        Fields fields = record.row().cell(group.id()).fields();
        for (FieldSpec field : group.fields()) {
          Object value = fields == null || !field.indexed() ? null : fields.get(field.id());
          if (value != null) {
            values.add(new Value(group.name() + "." + field.name(), field.type(), value));
          }
        }
      }
    }
  }

  /**
   * Words or a vector, with filters, and ranked by a boost or sorted, as far as the fields allow.
   */
  JsonNode next() {
    ObjectNode search = Json.MAPPER.createObjectNode();
    ObjectNode filter = search.putObject("filter");
    any(FieldType.KEYWORD).ifPresent(keyword -> filter.set(keyword.field(), json(keyword)));
    any(FieldType.LONG)
        .filter(_ -> oneIn(3))
        .ifPresent(number -> filter.putObject(number.field()).set("lte", json(number)));
    Optional<Value> vector = any(FieldType.VECTOR).filter(_ -> oneIn(8));
    if (vector.isPresent()) {
      search
          .putObject("vector")
          .put("field", vector.get().field())
          .set("values", json(vector.get()));
      return search;
    }
    any(FieldType.TEXT).ifPresent(text -> search.put("q", someWords(text)));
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

  private String someWords(Value text) {
    List<String> words =
        new ArrayList<>(List.of(json(text).asString().split("[^\\p{L}\\p{M}\\p{N}]+", -1)));
    Collections.shuffle(words, random);
    return String.join(
        " ", words.subList(0, Math.min(words.size(), 1 + random.nextInt(MOST_WORDS))));
  }

  private Optional<Value> any(FieldType type) {
    List<Value> typed = values.stream().filter(value -> value.type() == type).toList();
    return typed.isEmpty()
        ? Optional.empty()
        : Optional.of(typed.get(random.nextInt(typed.size())));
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
