package io.freshet.search.query.opensearch;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Translates {@code sort} and {@code search_after}, and writes a hit's sort values. */
final class Sorts {
  private static final int MOST_KEYS = 7;
  private static final String SCORE = "_score";
  private static final String DISTANCE = "_geo_distance";

  /**
   * @param own the key in Freshet's own API
   * @param type null for the score
   * @param standIn what OpenSearch shows for a missing value
   */
  private record Key(JsonNode own, @Nullable FieldType type, JsonNode standIn) {}

  private final List<Key> keys = new ArrayList<>();
  private final boolean addsScore;
  private final Dates dates;

  Sorts(Input body, Mapping mapping) {
    dates = Dates.usual(mapping.nowMillis());
    for (Input entry : body.optional("sort").map(at -> at.elements(MOST_KEYS)).orElse(List.of())) {
      if (entry.json().isObject()) {
        entry
            .members(MOST_KEYS)
            .forEach((name, settings) -> keys.add(key(name, settings, mapping)));
      } else {
        keys.add(key(entry.text(), new Input(Nodes.object(), entry.place()), mapping));
      }
    }
    if (keys.size() == 1 && keys.getFirst().own.asString("").equals("score:desc")) {
      keys.clear();
    }
    addsScore = !showsScores() && Literals.flag(body, "track_scores", false);
  }

  boolean isByScoreAlone() {
    return keys.isEmpty();
  }

  boolean showsScores() {
    return addsScore || keys.isEmpty() || keys.stream().anyMatch(key -> key.type == null);
  }

  private Key key(String name, Input given, Mapping mapping) {
    Input settings =
        given.json().isObject()
            ? given
            : new Input(Nodes.object().set("order", given.json()), given.place());
    String order =
        name.equals(SCORE)
            ? Literals.setting(settings, "order", "desc", "asc")
            : Literals.setting(settings, "order", "asc", "desc");
    if (name.equals(SCORE)) {
      Literals.withKeys(settings, "order");
      return new Key(StringNode.valueOf("score:" + order), null, NullNode.getInstance());
    }
    if (name.equals(DISTANCE)) {
      return distance(settings, order, mapping);
    }
    if (name.startsWith("_")) {
      throw given.refuse(
          "Freshet does not support a sort by %s. To break ties, sort by a field that no two items share"
              .formatted(Names.quote(name)));
    }
    Literals.withKeys(settings, "order", "missing", "mode", "unmapped_type");
    NamedField field = mapping.shared(Literals.textAt(name, given));
    ObjectNode own =
        Nodes.object().put("field", name).put("order", order).put("whole_millis", true);
    settings.optional("mode").ifPresent(mode -> own.put("by", Literals.choice(mode, "min", "max")));
    String missing = settings.optional("missing").map(Literals::text).orElse("_last");
    if (missing.equals("_first")) {
      own.put("missing", "first");
    } else if (!missing.equals("_last")) {
      boolean isBit =
          field.spec().type() == FieldType.BOOLEAN && List.of("0", "1").contains(missing);
      own.set(
          "missing_as",
          isBit
              ? BooleanNode.valueOf(missing.equals("1"))
              : Literals.value(settings.required("missing"), field, dates));
    }
    return new Key(
        own,
        field.spec().type(),
        standIn(field.spec().type(), missing.equals("_first") == order.equals("desc")));
  }

  /** An item without a point is infinitely far. */
  private static Key distance(Input settings, String order, Mapping mapping) {
    Map.Entry<String, Input> place = Geography.field(settings, "order", "unit", "mode");
    Literals.setting(settings, "mode", "min", "max", "avg", "median");
    ObjectNode own =
        Nodes.object()
            .put("field", mapping.shared(Literals.textAt(place.getKey(), settings)).name())
            .put("order", order)
            .put("missing", order.equals("desc") ? "first" : "last")
            .put("unit_meters", settings.optional("unit").map(Geography::metersOfUnit).orElse(1.0));
    Input given = place.getValue();
    own.set(
        "from",
        Geography.point(
            given.json().isArray() && given.json().size() == 1
                ? given.elements(1).getFirst()
                : given));
    return new Key(own, FieldType.DOUBLE, standIn(FieldType.DOUBLE, true));
  }

  private static JsonNode standIn(FieldType type, boolean isHighest) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (type) {
      case LONG, TIMESTAMP -> nodes.numberNode(isHighest ? Long.MAX_VALUE : Long.MIN_VALUE);
      case BOOLEAN -> nodes.numberNode(isHighest ? Integer.MAX_VALUE : Integer.MIN_VALUE);
      case DOUBLE -> nodes.stringNode(isHighest ? "Infinity" : "-Infinity");
      default -> nodes.nullNode();
    };
  }

  void addTo(ObjectNode search, Input body) {
    ArrayNode sort = search.putArray("sort").addAll(Lists.transform(keys, Key::own));
    if (addsScore) {
      sort.add("score");
    }
    body.optional("search_after").ifPresent(values -> search.set("after", after(values)));
  }

  private ArrayNode after(Input given) {
    List<Input> values = given.elements(MOST_KEYS);
    if (keys.isEmpty() || values.size() != keys.size()) {
      throw given.refuse(
          "it needs a sort that is not just by _score, and one value for each of its keys");
    }
    ArrayNode after = Json.MAPPER.createArrayNode();
    Streams.forEachPair(
        keys.stream(), values.stream(), (key, value) -> after.add(after(key, value)));
    // Every score comes before this one.
    return addsScore ? after.add(-1) : after;
  }

  private JsonNode after(Key key, Input value) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    if (value.json().isNull() || (!key.standIn.isNull() && isStandIn(value, key.standIn))) {
      return nodes.nullNode();
    }
    return switch (key.type) {
      case null -> nodes.numberNode(Literals.number(value));
      case DOUBLE -> nodes.numberNode(Literals.number(value));
      case KEYWORD -> nodes.stringNode(Literals.text(value));
      case TIMESTAMP -> Dates.toJson(dates.millisOrNumber(value), 0);
      case BOOLEAN ->
          nodes.numberNode(
              value.json().isNumber()
                  ? Literals.decimal(value).longValue()
                  : Literals.flag(value) ? 1 : 0);
      default -> nodes.numberNode(Literals.decimal(value).longValue());
    };
  }

  /** JavaScript rounds the highest long, and sends it back so. */
  private static boolean isStandIn(Input value, JsonNode standIn) {
    return Literals.text(value).equals(standIn.asString())
        || (standIn.isNumber()
            && value.json().isNumber()
            && !value.json().canConvertToLong()
            && value.json().asDouble() == standIn.asDouble());
  }

  /**
   * @param values as {@link SortKeys#values} gives them
   */
  void write(JsonGenerator out, List<@Nullable Object> values) {
    out.writeArrayPropertyStart("sort");
    for (int i = 0; i < keys.size(); i++) {
      Object value = values.get(i);
      out.writePOJO(
          value == null
              ? keys.get(i).standIn
              : value instanceof Instant time ? time.toEpochMilli() : value);
    }
    out.writeEndArray();
  }
}
