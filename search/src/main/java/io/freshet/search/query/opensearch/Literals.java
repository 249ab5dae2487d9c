package io.freshet.search.query.opensearch;

import com.google.common.base.Ascii;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Doubles;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.StringNode;

/** Reads single values. OpenSearch takes a number or a boolean also as text, and the reverse. */
final class Literals {
  private static final int MOST_CHARS_OF_A_NUMBER = 400;
  private static final BigDecimal LOWEST = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal HIGHEST = BigDecimal.valueOf(Long.MAX_VALUE);

  private Literals() {}

  /** Checks that an object has no other keys. */
  static Input withKeys(Input object, String... known) {
    for (String key : object.members().keySet()) {
      if (!Arrays.asList(known).contains(key)) {
        throw unsupported(object, "key", key, List.of(known));
      }
    }
    return object;
  }

  static InvalidInputException unsupported(Input at, String kind, String name, List<String> known) {
    return at.refuse(
        "Freshet does not support the %s %s here. It supports %s"
            .formatted(
                kind, Names.quote(name), known.isEmpty() ? "none" : String.join(", ", known)));
  }

  /** The only member of an object, apart from some settings. */
  static Map.Entry<String, Input> only(Input object, String what, String... settings) {
    Map<String, Input> members = object.members();
    members.keySet().removeAll(List.of(settings));
    if (members.size() != 1) {
      throw object.refuse(
          "expected one %s, but found %s"
              .formatted(
                  what,
                  members.isEmpty() ? "none" : Names.quote(String.join(", ", members.keySet()))));
    }
    return members.entrySet().iterator().next();
  }

  static String text(Input given) {
    return given.json().isNumber() || given.json().isBoolean()
        ? given.json().asString()
        : given.text();
  }

  static Input textAt(String text, Input at) {
    return new Input(StringNode.valueOf(text), at.place());
  }

  /** One of some words, in any case. */
  static String choice(Input given, String... choices) {
    String word = Ascii.toLowerCase(text(given));
    if (!Arrays.asList(choices).contains(word)) {
      throw unsupported(given, "choice", text(given), List.of(choices));
    }
    return word;
  }

  /** The same for a member of an object, which may be absent. */
  static String setting(Input object, String key, String usual, String... others) {
    return object
        .optional(key)
        .map(at -> choice(at, ObjectArrays.concat(usual, others)))
        .orElse(usual);
  }

  static boolean flag(Input given) {
    return given.json().isBoolean()
        ? given.flag()
        : textAt(text(given), given).oneOf(List.of("true", "false")).equals("true");
  }

  static boolean flag(Input object, String key, boolean usual) {
    return object.optional(key).map(Literals::flag).orElse(usual);
  }

  static double number(Input given) {
    Double number = Doubles.tryParse(text(given).strip());
    if (number == null || !Double.isFinite(number)) {
      throw given.refuse("expected a number, but found " + Names.quote(text(given)));
    }
    return number;
  }

  static double number(Input object, String key, double usual) {
    return object.optional(key).map(Literals::number).orElse(usual);
  }

  static int count(Input object, String key, int usual) {
    return object.optional(key).map(Literals::count).orElse(usual);
  }

  static int count(Input given) {
    double number = number(given);
    if (number < 0 || number > Integer.MAX_VALUE) {
      throw given.refuse("expected a number from 0 to " + Integer.MAX_VALUE);
    }
    return (int) number;
  }

  /** A number within the range of a long, which may have a fraction. */
  static BigDecimal decimal(Input given) {
    double rough = number(given);
    String text = text(given).strip();
    // An exponent of millions would take long to round away.
    BigDecimal exact =
        Math.abs(rough) < 1e15
                || text.length() > MOST_CHARS_OF_A_NUMBER
                || !text.matches("[-+.\\deE]+")
            ? new BigDecimal(rough)
            : new BigDecimal(text);
    if (exact.compareTo(LOWEST) < 0 || exact.compareTo(HIGHEST) > 0) {
      throw given.refuse(Names.quote(text) + " is out of range for a long");
    }
    return exact;
  }

  static boolean isWhole(Input given) {
    return decimal(given).stripTrailingZeros().scale() <= 0;
  }

  /** A value as Freshet's own API takes it. A long loses its fraction. */
  static JsonNode value(Input given, NamedField field, Dates dates) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (field.spec().type()) {
      case LONG -> nodes.numberNode(decimal(given).longValue());
      case DOUBLE -> nodes.numberNode(number(given));
      case BOOLEAN -> nodes.booleanNode(flag(given));
      case TIMESTAMP -> Dates.toJson(dates.millisOrNumber(given), 0);
      default -> nodes.stringNode(text(given));
    };
  }
}
