package io.freshet.search.query.opensearch;

import com.google.common.collect.Iterables;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.json.Json;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.LeafParser;
import io.freshet.search.query.request.NamedField;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The nodes that compare one field's values, whichever clause asks for them. */
final class Values {
  private static final int LAST_MICROSECOND = 999;

  /** One end of a range. */
  record End(Input value, boolean inclusive) {}

  private Values() {}

  /** On a text field a value is one word, as the index has it. */
  static ObjectNode oneOf(NamedField field, List<Input> values, Dates dates) {
    FieldType type = field.spec().type();
    if (type == FieldType.TEXT || type == FieldType.TIMESTAMP) {
      List<ObjectNode> each = new ArrayList<>();
      for (Input value : values) {
        End end = new End(value, true);
        each.add(
            type == FieldType.TEXT
                ? word(field, Literals.text(value))
                : range(field, end, end, dates));
      }
      return each.size() == 1 ? each.getFirst() : Nodes.anyOf(each);
    }
    ArrayNode set = Json.MAPPER.createArrayNode();
    for (Input value : values) {
      requireComparable(field, value);
      if (type != FieldType.LONG || Literals.isWhole(value)) {
        set.add(Literals.value(value, field, dates));
      }
    }
    return Nodes.condition(field, set);
  }

  private static ObjectNode word(NamedField field, String word) {
    return isLowerCase(word)
            && Token.allOf(word).stream().anyMatch(token -> token.spelling().equals(word))
            && LeafParser.wordsIn(word) == 1
        ? Texts.leaf("words", word, field)
        : Nodes.none();
  }

  /** Only such a text can be a word of the index, or a part of one. */
  static boolean isLowerCase(String text) {
    return text.equals(text.toLowerCase(Locale.ROOT));
  }

  private static void requireComparable(NamedField field, Input at) {
    if (EnumSet.of(FieldType.TEXT, FieldType.GEO_POINT, FieldType.VECTOR, FieldType.JSON)
        .contains(field.spec().type())) {
      throw at.refuse(
          "Freshet does not support a range or an exact value on %s, which is of type %s"
              .formatted(field.name(), field.spec().type().label()));
    }
  }

  static ObjectNode exists(NamedField field) {
    return Nodes.condition(field, Nodes.object().put("exists", true));
  }

  static ObjectNode range(NamedField field, @Nullable End lower, @Nullable End upper, Dates dates) {
    ObjectNode condition = Nodes.object();
    if (lower != null) {
      addEnd(condition, field, lower, /* isUpper= */ false, dates);
    }
    if (upper != null) {
      addEnd(condition, field, upper, /* isUpper= */ true, dates);
    }
    return condition.isEmpty() ? exists(field) : Nodes.condition(field, condition);
  }

  private static void addEnd(
      ObjectNode condition, NamedField field, End end, boolean isUpper, Dates dates) {
    requireComparable(field, end.value);
    String key = (isUpper ? "lt" : "gt") + (end.inclusive ? "e" : "");
    // Both `lte` and `gt` cut behind their value, and the other two before it.
    boolean cutsBehind = isUpper == end.inclusive;
    switch (field.spec().type()) {
      case LONG ->
          condition.put(
              key,
              Literals.decimal(end.value)
                  .setScale(0, cutsBehind ? RoundingMode.FLOOR : RoundingMode.CEILING)
                  .longValue());
      case TIMESTAMP ->
          condition.set(
              key,
              Dates.toJson(dates.millis(end.value, cutsBehind), cutsBehind ? LAST_MICROSECOND : 0));
      default -> condition.set(key, Literals.value(end.value, field, dates));
    }
  }

  /**
   * A slider sends its lower end and then its upper end as two filters, and one range is half the
   * work. That does not hold for a list of values, of which two may each pass one end.
   */
  static List<ObjectNode> withRangesJoined(List<ObjectNode> filters, Configuration configuration) {
    List<ObjectNode> joined = new ArrayList<>();
    for (ObjectNode next : filters) {
      NamedField field =
          joined.isEmpty() ? null : fieldOfAnEnd(joined.getLast(), "gt", configuration);
      if (field != null
          && !field.group().many()
          && field.spec().type() != FieldType.KEYWORD
          && field.equals(fieldOfAnEnd(next, "lt", configuration))) {
        joined
            .getLast()
            .withObjectProperty("filter")
            .withObjectProperty(field.name())
            .setAll(next.get("filter").get(field.name()).asObject());
      } else {
        joined.add(next);
      }
    }
    return joined;
  }

  /** Null unless the node is a range with just this end. */
  private static @Nullable NamedField fieldOfAnEnd(
      ObjectNode node, String end, Configuration configuration) {
    JsonNode filter = node.path("filter");
    String name = Iterables.getFirst(filter.propertyNames(), "");
    JsonNode range = filter.path(name);
    return filter.size() == 1 && range.size() == 1 && (range.has(end) || range.has(end + "e"))
        ? NamedField.named(configuration, name)
        : null;
  }

  /** On a text field, case never matters. */
  static ObjectNode wildcard(NamedField field, String pattern, boolean ignoresCase, Input at) {
    return requireText(field, "a prefix or a wildcard", at)
        ? Nodes.object().put("pattern", pattern).put("in", field.name())
        : Nodes.condition(
            field, Nodes.object().put("pattern", pattern).put("ignore_case", ignoresCase));
  }

  static ObjectNode near(NamedField field, String text, ObjectNode typos, Input at) {
    return requireText(field, "fuzziness", at)
        ? Texts.leaf("words", text, field).set("typos", typos)
        : Nodes.condition(field, Nodes.object().put("like", text).set("typos", typos));
  }

  /** Gives true for a text field, and false for keywords. */
  private static boolean requireText(NamedField field, String what, Input at) {
    FieldType type = field.spec().type();
    if (type != FieldType.TEXT && type != FieldType.KEYWORD) {
      throw at.refuse(
          "%s needs a text or a keyword, but %s is of type %s"
              .formatted(what, field.name(), type.label()));
    }
    return type == FieldType.TEXT;
  }

  /** An id that no item can have matches nothing. */
  static ObjectNode ids(List<Input> ids) {
    ObjectNode filter = Nodes.object();
    ArrayNode possible = filter.putArray("id");
    ids.stream().map(Literals::text).filter(Values::canBeAnId).forEach(possible::add);
    return Nodes.filter(filter);
  }

  static boolean canBeAnId(String text) {
    try {
      var _ = ItemId.of(text);
      return true;
    } catch (InvalidInputException _) {
      return false;
    }
  }
}
