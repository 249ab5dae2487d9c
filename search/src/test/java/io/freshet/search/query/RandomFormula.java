package io.freshet.search.query;

import io.freshet.model.ItemRecord;
import java.time.Instant;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleBiFunction;

/**
 * A random expression of a second stage, as text and as what the docs say it means. It has only the
 * brackets that it needs.
 *
 * @param binding how tightly its outermost operator binds
 */
record RandomFormula(String text, int binding, ToDoubleBiFunction<ItemRecord, Double> meaning) {
  private static final int SIGN = 3;
  private static final int ATOM = 5;
  private static final List<String> FIELDS =
      List.of("counts.views", "counts.quality", "counts.live", "counts.rank", "catalog.at");

  static RandomFormula of(RandomSearches random, int depth) {
    if (depth == 0 || random.oneIn(6)) {
      return atom(random);
    }
    RandomFormula x = of(random, depth - 1);
    RandomFormula y = of(random, depth - 1);
    RandomFormula z = atom(random);
    String gap = random.pick(List.of("", " ", "\n "));
    return random.pick(
        List.of(
            x.infix(gap + "<", 0, y, (a, b) -> a < b ? 1 : 0),
            x.infix(gap + "<=", 0, y, (a, b) -> a <= b ? 1 : 0),
            x.infix(gap + ">", 0, y, (a, b) -> a > b ? 1 : 0),
            x.infix(gap + ">=", 0, y, (a, b) -> a >= b ? 1 : 0),
            x.infix(gap + "==", 0, y, (a, b) -> a == b ? 1 : 0),
            x.infix(gap + "!=", 0, y, (a, b) -> a != b ? 1 : 0),
            x.infix("+" + gap, 1, y, Double::sum),
            x.infix("-" + gap, 1, y, (a, b) -> a - b),
            x.infix("*" + gap, 2, y, (a, b) -> a * b),
            x.infix("/" + gap, 2, y, (a, b) -> a / b),
            x.with(x.within(ATOM) + "^" + y.within(SIGN), SIGN + 1, y, StrictMath::pow),
            x.with("-" + x.within(SIGN), SIGN, x, (a, _) -> -a),
            x.call("abs", Math::abs),
            x.call("sqrt", Math::sqrt),
            x.call("exp", StrictMath::exp),
            x.call("ln", StrictMath::log),
            x.call("log10", StrictMath::log10),
            x.with("min(" + x.text + "," + y.text + ")", ATOM, y, Math::min),
            x.with("max(" + x.text + ", " + y.text + " )", ATOM, y, Math::max),
            new RandomFormula(
                "if(" + x.text + "," + y.text + "," + z.text + ")",
                ATOM,
                (item, score) -> (x.value(item, score) != 0 ? y : z).value(item, score))));
  }

  /** As a reply shows it. */
  float score(ItemRecord item, double first) {
    double value = value(item, first);
    return Double.isNaN(value)
        ? -Float.MAX_VALUE
        : Math.clamp((float) value, -Float.MAX_VALUE, Float.MAX_VALUE) + 0f;
  }

  private static RandomFormula atom(RandomSearches random) {
    String field = random.pick(FIELDS);
    String number = random.pick(List.of("0", "2", "0.25", ".5", "3e2", "1.5E-1"));
    return random.pick(
        List.of(
            new RandomFormula("score", ATOM, (_, score) -> score),
            new RandomFormula(number, ATOM, (_, _) -> Double.parseDouble(number)),
            new RandomFormula("2m", ATOM, (_, _) -> 120_000),
            new RandomFormula(field, ATOM, (item, _) -> number(item, field)),
            new RandomFormula("`" + field + "`", ATOM, (item, _) -> number(item, field)),
            new RandomFormula(
                "has(" + field + ")", ATOM, (item, _) -> BruteForce.values(item, field).size())));
  }

  private static double number(ItemRecord item, String field) {
    return switch (BruteForce.values(item, field).stream().findFirst().orElse(0)) {
      case Boolean flag -> flag ? 1 : 0;
      case Instant time -> (double) time.toEpochMilli();
      case Object number -> ((Number) number).doubleValue();
    };
  }

  private double value(ItemRecord item, double score) {
    return meaning.applyAsDouble(item, score);
  }

  private RandomFormula infix(String sign, int level, RandomFormula y, DoubleBinaryOperator how) {
    return with(within(level) + sign + y.within(level + 1), level, y, how);
  }

  private RandomFormula call(String name, DoubleUnaryOperator how) {
    return with(name + "(" + text + ")", ATOM, this, (a, _) -> how.applyAsDouble(a));
  }

  private RandomFormula with(String whole, int level, RandomFormula y, DoubleBinaryOperator how) {
    return new RandomFormula(
        whole, level, (item, score) -> how.applyAsDouble(value(item, score), y.value(item, score)));
  }

  private String within(int level) {
    return binding >= level ? text : "(" + text + ")";
  }
}
