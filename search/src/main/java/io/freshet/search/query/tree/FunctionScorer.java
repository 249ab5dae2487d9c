package io.freshet.search.query.tree;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Rescored;
import io.freshet.search.query.wire.ScoreFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Combines a query's score with functions of an item's values. */
public final class FunctionScorer implements Scorer {
  private record Applied(ScoreFunction function, DocSet docs, Numbers values, double logOfDecay) {}

  private final Scorer query;
  private final Rescored settings;
  private final int[] ordinals;
  private final List<Applied> functions = new ArrayList<>();

  /**
   * @param passing for each function, the docs that pass its filter
   */
  public FunctionScorer(
      Scorer query, Rescored settings, List<DocSet> passing, SearchView view, SegmentView segment) {
    this.query = query;
    this.settings = settings;
    ordinals = segment.ordinals();
    for (ScoreFunction function : settings.getFunctionsList()) {
      FieldId field = function.getField();
      functions.add(
          new Applied(
              function,
              passing.get(functions.size()),
              view.numbers(new FieldRef(field.getGroup(), field.getField())),
              StrictMath.log(function.getDecay())));
    }
  }

  @Override
  public DocSet docs() {
    return query.docs();
  }

  @Override
  public float score(int doc) {
    return withFunctions(query.score(doc), doc);
  }

  /** No combination falls as the query's score rises. */
  @Override
  public void bound(int[] docs, int count, float[] bounds) {
    query.bound(docs, count, bounds);
    for (int i = 0; i < count; i++) {
      bounds[i] = withFunctions(bounds[i], docs[i]);
    }
  }

  @Override
  public void boundBlocks(int base, float[] bounds) {
    Arrays.fill(bounds, 0, DocSet.WINDOW_LONGS, Float.MAX_VALUE);
  }

  private float withFunctions(double score, int doc) {
    double factor = Math.min(settings.getMost(), factorOf(doc));
    double combined = combine(settings.getWithScore(), score, factor);
    return Scorers.finite(
        settings.getWithScore() == Rescored.Combination.AVERAGE ? combined / 2 : combined);
  }

  /** It is 1 if no function applies. */
  private double factorOf(int doc) {
    Rescored.Combination how = settings.getAmongFunctions();
    double result = 1;
    double weights = 0;
    boolean isFirst = true;
    for (Applied next : functions) {
      double value = next.docs.contains(doc) ? valueOf(next, ordinals[doc]) : -1;
      if (value >= 0) {
        value = Scorers.finite(next.function.getWeight() * value);
        result = isFirst ? value : Math.min(Float.MAX_VALUE, combine(how, result, value));
        weights += next.function.getWeight();
        isFirst = false;
      }
    }
    return how == Rescored.Combination.AVERAGE && weights > 0 ? result / weights : result;
  }

  private static double combine(Rescored.Combination how, double first, double second) {
    return switch (how) {
      case MULTIPLY -> first * second;
      case SUM, AVERAGE -> first + second;
      case MIN -> Math.min(first, second);
      case MAX -> Math.max(first, second);
      case FIRST -> first;
      case LAST -> second;
      case UNRECOGNIZED -> throw new IllegalArgumentException("a combination of a newer release");
    };
  }

  /** It is negative if the function does not apply, and otherwise finite. */
  private static double valueOf(Applied applied, int ordinal) {
    ScoreFunction function = applied.function;
    if (!function.hasField()) {
      return 1;
    }
    long stored = applied.values.get(ordinal);
    boolean isThere = applied.values.isValue(ordinal, stored);
    if (function.getScale() > 0) {
      return isThere ? decayed(applied, distance(function, stored)) : 1;
    }
    if (!isThere && !function.hasMissing()) {
      return -1;
    }
    double number = isThere ? numberOf(function, stored) : function.getMissing();
    return curved(function.getCurve(), function.getFactor() * number);
  }

  private static double numberOf(ScoreFunction function, long stored) {
    return switch (function.getType()) {
      case DOUBLE -> IndexFields.toDouble(stored);
      case TIMESTAMP -> (double) Math.floorDiv(stored, 1000);
      default -> (double) stored;
    };
  }

  private static double distance(ScoreFunction function, long stored) {
    return function.hasOriginPoint()
        ? Earth.meters(function.getOriginPoint(), stored)
        : Math.abs(numberOf(function, stored) - function.getOrigin());
  }

  private static double decayed(Applied applied, double distance) {
    ScoreFunction function = applied.function;
    double scales = Math.max(0, distance - function.getOffset()) / function.getScale();
    return switch (function.getCurve()) {
      case GAUSS -> StrictMath.exp(applied.logOfDecay * scales * scales);
      case EXP -> StrictMath.exp(applied.logOfDecay * scales);
      default -> Math.max(0, 1 - (1 - function.getDecay()) * scales);
    };
  }

  /** What would be negative, or no number, is 0. */
  public static double curved(ScoreFunction.Curve curve, double value) {
    double result =
        switch (curve) {
          case LOG -> StrictMath.log10(value);
          case LOG1P -> StrictMath.log10(value + 1);
          case LOG2P -> StrictMath.log10(value + 2);
          case LN -> StrictMath.log(value);
          case LN1P -> StrictMath.log1p(value);
          case LN2P -> StrictMath.log1p(value + 1);
          case SQUARE -> value * value;
          case SQRT -> Math.sqrt(value);
          case RECIPROCAL -> 1 / value;
          default -> value;
        };
    return result > 0 ? Math.min(result, Float.MAX_VALUE) : 0;
  }
}
