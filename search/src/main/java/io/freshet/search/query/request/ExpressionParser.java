package io.freshet.search.query.request;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.search.query.wire.NumberField;
import io.freshet.search.query.wire.Rerank;
import io.freshet.search.query.wire.Term;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the arithmetic by which a second stage scores, into postfix order. */
final class ExpressionParser {
  /** From the loosest to the tightest. A sign and a power bind tighter still. */
  private static final List<Set<Operator>> LEVELS =
      List.of(
          EnumSet.range(Operator.LESS, Operator.UNEQUAL),
          EnumSet.of(Operator.PLUS, Operator.MINUS),
          EnumSet.of(Operator.TIMES, Operator.OVER));

  private static final Set<Operator> FUNCTIONS = EnumSet.range(Operator.ABS, Operator.IF);
  private static final Set<FieldType> TYPES =
      EnumSet.of(FieldType.LONG, FieldType.DOUBLE, FieldType.TIMESTAMP, FieldType.BOOLEAN);

  private static final Pattern TOKEN =
      Pattern.compile(
          "\\s*+((?<span>\\d{1,6}[smhdw])|(?<number>(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d+)?)"
              + "|(?<name>[\\p{L}_][\\p{L}\\p{M}\\p{N}_.]*|`[^`]+`)|[<>=!]=|\\S|)");

  private final Configuration configuration;
  private final Times times;
  private final Input given;
  private final Matcher token;
  private final Rerank.Builder rerank = Rerank.newBuilder();
  private int nesting;

  ExpressionParser(Configuration configuration, Times times, Input given) {
    this.configuration = configuration;
    this.times = times;
    this.given = given;
    token = TOKEN.matcher(given.text(Limits.EXPRESSION_CHARS));
  }

  Rerank.Builder parse() {
    advance();
    chain(0);
    if (!token.group(1).isEmpty()) {
      throw expected("an operator");
    }
    return rerank;
  }

  private void chain(int level) {
    if (level == LEVELS.size()) {
      signed();
      return;
    }
    chain(level + 1);
    for (Operator next; (next = take(LEVELS.get(level))) != null; ) {
      chain(level + 1);
      add(next);
    }
  }

  private void signed() {
    if (++nesting > Limits.EXPRESSION_NESTING) {
      throw given.refuse("an expression may be nested " + Limits.EXPRESSION_NESTING + " deep");
    }
    if (take("-")) {
      signed();
      add(Operator.NEGATE);
    } else {
      operand();
      if (take("^")) {
        signed();
        add(Operator.POWER);
      }
    }
    nesting--;
  }

  private void operand() {
    if (token.group("span") != null) {
      rerank.addTermsBuilder().setConstant((double) Times.span(token.group("span")).toMillis());
      advance();
    } else if (token.group("number") != null) {
      rerank.addTermsBuilder().setConstant(Double.parseDouble(token.group("number")));
      advance();
    } else if (take("(")) {
      chain(0);
      require(")");
    } else {
      String name = name("a number, a name or '('");
      if (take("(")) {
        call(name);
        require(")");
      } else {
        variable(name);
      }
    }
  }

  private void variable(String name) {
    Term.Builder term = rerank.addTermsBuilder();
    switch (name) {
      case "score" -> term.setScore(Term.Score.FIRST_STAGE);
      case "words_score" -> term.setScore(Term.Score.WORDS);
      case "cosine" -> term.setScore(Term.Score.COSINE);
      case "now" -> term.setConstant((double) times.endOfThisMinute().toEpochMilli());
      default -> term.setValueOf(field(name));
    }
  }

  private void call(String name) {
    if (name.equals("has")) {
      rerank.addTermsBuilder().setHasValueOf(field(name("a field")));
      return;
    }
    Operator function =
        FUNCTIONS.stream()
            .filter(known -> known.spelling.equals(name))
            .findFirst()
            .orElseThrow(() -> unknownFunction(name));
    chain(0);
    for (int operand = 1; operand < function.operands; operand++) {
      require(",");
      chain(0);
    }
    add(function);
  }

  private int field(String name) {
    if (given.text().startsWith("-", token.start(1))) {
      refuseIfCutShort(name);
    }
    NamedField named = NamedField.indexed(configuration, name, TYPES, given);
    NumberField field =
        NumberField.newBuilder()
            .setField(named.id())
            .setIsDouble(named.spec().type() == FieldType.DOUBLE)
            .setIsTimestamp(named.spec().type() == FieldType.TIMESTAMP)
            .build();
    if (!rerank.getFieldsList().contains(field)
        && rerank.addFields(field).getFieldsCount() > Limits.EXPRESSION_FIELDS) {
      throw given.refuse("an expression may name " + Limits.EXPRESSION_FIELDS + " fields");
    }
    return rerank.getFieldsList().indexOf(field);
  }

  private void refuseIfCutShort(String name) {
    List<String> known = Lists.transform(NamedField.all(configuration), NamedField::name);
    if (!known.contains(name) && known.stream().anyMatch(other -> other.startsWith(name + "-"))) {
      throw given.refuse("a name with a hyphen must stand in backticks, or it is a subtraction");
    }
  }

  private String name(String wanted) {
    String name = token.group("name");
    if (name == null) {
      throw expected(wanted);
    }
    advance();
    return CharMatcher.is('`').trimFrom(name);
  }

  private void add(Operator operator) {
    rerank.addTermsBuilder().setOperator(operator.name());
  }

  private @Nullable Operator take(Set<Operator> operators) {
    for (Operator operator : operators) {
      if (take(operator.spelling)) {
        return operator;
      }
    }
    return null;
  }

  private boolean take(String symbol) {
    boolean isNext = token.group(1).equals(symbol);
    if (isNext) {
      advance();
    }
    return isNext;
  }

  private void require(String symbol) {
    if (!take(symbol)) {
      throw expected("'" + symbol + "'");
    }
  }

  /** The token after the last is empty, and is never taken. */
  private void advance() {
    token.find();
  }

  private InvalidInputException expected(String wanted) {
    String found = token.group(1).isEmpty() ? "the end" : Names.quote(token.group(1));
    return given.refuse(
        "expected %s at character %d, but found %s".formatted(wanted, token.start(1) + 1, found));
  }

  private InvalidInputException unknownFunction(String name) {
    List<String> known =
        Stream.concat(FUNCTIONS.stream().map(each -> each.spelling), Stream.of("has")).toList();
    return given.refuse(Names.unknown("function", name, known));
  }
}
