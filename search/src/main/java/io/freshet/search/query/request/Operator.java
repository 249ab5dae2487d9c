package io.freshet.search.query.request;

/** What an expression computes with. Each gives the same bits on every machine. */
public enum Operator {
  LESS("<", 2),
  AT_MOST("<=", 2),
  GREATER(">", 2),
  AT_LEAST(">=", 2),
  EQUAL("==", 2),
  UNEQUAL("!=", 2),
  PLUS("+", 2),
  MINUS("-", 2),
  TIMES("*", 2),
  OVER("/", 2),
  POWER("^", 2),
  NEGATE("-", 1),
  ABS("abs", 1),
  SQRT("sqrt", 1),
  EXP("exp", 1),
  LN("ln", 1),
  LOG10("log10", 1),
  MIN("min", 2),
  MAX("max", 2),
  IF("if", 3);

  final String spelling;
  public final int operands;

  Operator(String spelling, int operands) {
    this.spelling = spelling;
    this.operands = operands;
  }

  /** Takes its operands from this place on. */
  public double apply(double[] stack, int first) {
    double x = stack[first];
    double y = stack[first + Math.min(1, operands - 1)];
    return switch (this) {
      case LESS -> x < y ? 1 : 0;
      case AT_MOST -> x <= y ? 1 : 0;
      case GREATER -> x > y ? 1 : 0;
      case AT_LEAST -> x >= y ? 1 : 0;
      case EQUAL -> x == y ? 1 : 0;
      case UNEQUAL -> x != y ? 1 : 0;
      case PLUS -> x + y;
      case MINUS -> x - y;
      case TIMES -> x * y;
      case OVER -> x / y;
      case POWER -> StrictMath.pow(x, y);
      case NEGATE -> -x;
      case ABS -> Math.abs(x);
      case SQRT -> Math.sqrt(x);
      case EXP -> StrictMath.exp(x);
      case LN -> StrictMath.log(x);
      case LOG10 -> StrictMath.log10(x);
      case MIN -> Math.min(x, y);
      case MAX -> Math.max(x, y);
      case IF -> x != 0 ? y : stack[first + 2];
    };
  }
}
