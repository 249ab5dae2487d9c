package io.freshet.search.query.opensearch;

import com.google.common.base.Ascii;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import io.freshet.search.query.tree.FunctionScorer;
import io.freshet.search.query.wire.ScoreFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Translates {@code function_score}. */
final class Functions {
  private static final int MOST_FUNCTIONS = 256;
  private static final String WEIGHT = "weight";
  private static final String FACTOR = "field_value_factor";
  private static final List<String> KINDS = List.of(FACTOR, "gauss", "exp", "linear");

  private final Mapping mapping;
  private final Queries queries;

  Functions(Mapping mapping, Queries queries) {
    this.mapping = mapping;
    this.queries = queries;
  }

  ObjectNode translate(Input settings) {
    boolean isList = settings.optional("functions").isPresent();
    withKeys(
        settings, !isList, "query", "functions", "score_mode", "boost_mode", "max_boost", "boost");
    ObjectNode node =
        Nodes.object()
            .set("query", settings.optional("query").map(queries::translate).orElseGet(Nodes::all));
    node.put(
        "among_functions",
        mode(
            Literals.setting(
                settings, "score_mode", "multiply", "sum", "avg", "first", "max", "min")));
    node.put(
        "with_score",
        mode(
            Literals.setting(
                settings, "boost_mode", "multiply", "sum", "avg", "replace", "max", "min")));
    settings.optional("max_boost").ifPresent(most -> node.put("max", Literals.number(most)));
    ArrayNode functions = node.putArray("functions");
    if (isList) {
      for (Input one : settings.required("functions").elements(MOST_FUNCTIONS)) {
        function(withKeys(one, true, "filter")).ifPresent(functions::add);
      }
    } else if (Stream.concat(KINDS.stream(), Stream.of(WEIGHT)).anyMatch(settings.json()::has)) {
      function(settings).ifPresent(functions::add);
    }
    return functions.isEmpty() ? (ObjectNode) node.get("query") : node;
  }

  private static Input withKeys(Input settings, boolean isAFunction, String... others) {
    List<String> keys = new ArrayList<>(List.of(others));
    if (isAFunction) {
      keys.addAll(KINDS);
      keys.add(WEIGHT);
    }
    return Literals.withKeys(settings, keys.toArray(String[]::new));
  }

  private static String mode(String name) {
    return switch (name) {
      case "avg" -> "average";
      case "replace" -> "last";
      default -> name;
    };
  }

  /** Empty if it does not apply to this collection. */
  private Optional<ObjectNode> function(Input given) {
    ObjectNode function = Nodes.object().put(WEIGHT, Literals.number(given, WEIGHT, 1));
    given.optional("filter").ifPresent(filter -> function.set("filter", queries.filter(filter)));
    List<String> kinds = KINDS.stream().filter(given.json()::has).toList();
    if (kinds.size() > 1) {
      throw given.refuse("one function cannot be both " + String.join(" and ", kinds));
    }
    if (kinds.isEmpty()) {
      return Optional.of(function);
    }
    Input settings = given.required(kinds.getFirst());
    return kinds.contains(FACTOR)
        ? factor(function, settings)
        : Optional.of(decay(function, kinds.getFirst(), settings));
  }

  private Optional<ObjectNode> factor(ObjectNode function, Input settings) {
    Input name =
        Literals.withKeys(settings, "field", "factor", "modifier", "missing").required("field");
    String curve =
        Literals.setting(
            settings,
            "modifier",
            "none",
            "log",
            "log1p",
            "log2p",
            "ln",
            "ln1p",
            "ln2p",
            "square",
            "sqrt",
            "reciprocal");
    double factor = Literals.number(settings, "factor", 1);
    Optional<Double> missing = settings.optional("missing").map(Literals::number);
    if (mapping.field(name.text(), name).isEmpty()) {
      ScoreFunction.Curve shape = ScoreFunction.Curve.valueOf(Ascii.toUpperCase(curve));
      return missing.map(value ->
          function.put(
              WEIGHT,
              function.get(WEIGHT).asDouble() * FunctionScorer.curved(shape, factor * value)));
    }
    missing.ifPresent(value -> function.put("missing", value));
    return Optional.of(
        function.put("field", name.text()).put("curve", curve).put("factor", factor));
  }

  private ObjectNode decay(ObjectNode function, String curve, Input clause) {
    Map.Entry<String, Input> place = Literals.only(clause, "field beside the supported settings");
    Input settings = Literals.withKeys(place.getValue(), "origin", "scale", "offset", "decay");
    NamedField field = mapping.field(place.getKey(), settings).orElse(null);
    if (field == null) {
      return function;
    }
    ToDoubleFunction<Input> distance = Literals::number;
    switch (field.spec().type()) {
      case GEO_POINT -> {
        distance = Geography::meters;
        function.set("origin", Geography.point(settings.required("origin")));
      }
      case TIMESTAMP -> {
        distance = at -> (double) Dates.span(at);
        // Plain "now" is left to the engine, which keeps scores still for a minute.
        settings
            .optional("origin")
            .filter(at -> !Literals.text(at).equals("now"))
            .ifPresent(at ->
                function.set(
                    "origin", Literals.value(at, field, Dates.usual(mapping.nowMillis()))));
      }
      default -> function.put("origin", Literals.number(settings.required("origin")));
    }
    return function
        .put("field", field.name())
        .put("curve", curve)
        .put("scale", distance.applyAsDouble(settings.required("scale")))
        .put("offset", settings.optional("offset").map(distance::applyAsDouble).orElse(0.0))
        .put("decay", Literals.number(settings, "decay", 0.5));
  }
}
