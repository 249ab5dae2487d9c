package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.search.query.wire.Rescored;
import io.freshet.search.query.wire.ScoreFunction;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Reads a node of a tree that combines a query's score with functions of an item's values. */
final class FunctionParser {
  private static final String FIELD = "field";
  private static final String CURVE = "curve";
  private static final Set<FieldType> TYPES =
      EnumSet.of(
          FieldType.LONG,
          FieldType.DOUBLE,
          FieldType.BOOLEAN,
          FieldType.TIMESTAMP,
          FieldType.GEO_POINT);
  private static final Set<ScoreFunction.Curve> DECAYS =
      EnumSet.range(ScoreFunction.Curve.GAUSS, ScoreFunction.Curve.LINEAR);

  private final Configuration configuration;
  private final Times times;
  private final TreeParser trees;

  FunctionParser(Configuration configuration, Times times, TreeParser trees) {
    this.configuration = configuration;
    this.times = times;
    this.trees = trees;
  }

  Rescored.Builder parse(Input node) {
    node.withKeys(List.of("query", "functions", "among_functions", "with_score", "max", "weight"));
    Rescored.Builder rescored =
        Rescored.newBuilder()
            .setQuery(trees.parse(node.required("query")))
            .setMost(
                node.optional("max")
                    .map(FunctionParser::notNegative)
                    .orElse((double) Float.MAX_VALUE));
    node.optional("among_functions")
        .ifPresent(at -> rescored.setAmongFunctions(at.choice(Rescored.Combination.class)));
    node.optional("with_score")
        .ifPresent(at -> rescored.setWithScore(at.choice(Rescored.Combination.class)));
    for (Input function : node.required("functions").elements(Limits.CLAUSES)) {
      trees.count(function);
      rescored.addFunctions(function(function));
    }
    return rescored;
  }

  private ScoreFunction.Builder function(Input given) {
    ScoreFunction.Builder function =
        ScoreFunction.newBuilder()
            .setWeight(
                given.optional("weight").map(at -> at.weight(Limits.TREE_WEIGHT)).orElse(1.0));
    given.optional("filter").map(trees::filter).ifPresent(function::setFilter);
    if (given.optional(FIELD).isEmpty()) {
      given.withKeys(List.of("filter", "weight", FIELD));
      return function;
    }
    Input name = given.required(FIELD);
    NamedField field =
        NamedField.indexed(configuration, name.text(), TYPES, name).requireOneNumber(name);
    function.setField(field.id()).setType(field.valueType());
    given.optional(CURVE).ifPresent(at -> function.setCurve(at.choice(ScoreFunction.Curve.class)));
    if (DECAYS.contains(function.getCurve())) {
      return decay(function, field, given);
    }
    given.withKeys(List.of("filter", "weight", FIELD, CURVE, "factor", "missing"));
    if (field.spec().type() == FieldType.GEO_POINT) {
      throw given.refuse("a point needs the curve gauss, exp or linear");
    }
    given.optional("missing").map(Input::number).ifPresent(function::setMissing);
    return function.setFactor(given.optional("factor").map(Input::number).orElse(1.0));
  }

  private ScoreFunction.Builder decay(
      ScoreFunction.Builder function, NamedField field, Input given) {
    given.withKeys(List.of("filter", "weight", FIELD, CURVE, "origin", "scale", "offset", "decay"));
    switch (field.spec().type()) {
      case GEO_POINT -> function.setOriginPoint(given.required("origin").point());
      case TIMESTAMP ->
          function.setOrigin(
              (double)
                  given
                      .optional("origin")
                      .map(at -> (Instant) times.value(at, field))
                      .orElseGet(times::endOfThisMinute)
                      .toEpochMilli());
      default -> function.setOrigin(given.required("origin").number());
    }
    function
        .setScale(distance(given.required("scale"), field))
        .setOffset(given.optional("offset").map(at -> distance(at, field)).orElse(0.0))
        .setDecay(given.optional("decay").map(Input::number).orElse(0.5));
    if (function.getScale() == 0 || function.getDecay() <= 0 || function.getDecay() >= 1) {
      throw given.refuse("'scale' must be above 0, and 'decay' between 0 and 1");
    }
    return function;
  }

  private static double distance(Input given, NamedField field) {
    return field.spec().type() == FieldType.TIMESTAMP && given.json().isString()
        ? (double) Times.span(given).toMillis()
        : notNegative(given);
  }

  private static double notNegative(Input given) {
    if (given.number() < 0) {
      throw given.refuse("expected a number that is not negative");
    }
    return given.number();
  }
}
