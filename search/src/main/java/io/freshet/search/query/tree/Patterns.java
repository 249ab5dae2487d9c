package io.freshet.search.query.tree;

import io.freshet.model.InvalidInputException;
import io.freshet.search.query.wire.TextPattern;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** Turns a {@link TextPattern} into an automaton, which any thread may use. */
public final class Patterns {
  /** It bounds the time and the heap that one pattern can take. */
  private static final int MOST_WORK = 2000;

  private Patterns() {}

  /**
   * @throws InvalidInputException if it is malformed or too complex
   */
  public static CompiledAutomaton compile(TextPattern pattern) {
    try {
      return new CompiledAutomaton(
          Operations.removeDeadStates(Operations.determinize(automatonOf(pattern), MOST_WORK)),
          /* finite= */ pattern.hasNear(),
          /* simplify= */ false);
    } catch (TooComplexToDeterminizeException _) {
      throw new InvalidInputException("the pattern is too complex; make it simpler");
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("the pattern is malformed: " + e.getMessage());
    }
  }

  public static boolean accepts(CompiledAutomaton pattern, BytesRef text) {
    return pattern.runAutomaton != null
        && pattern.runAutomaton.run(text.bytes, text.offset, text.length);
  }

  /** The wildcard that stands for just this text. */
  public static String escape(String text) {
    return text.replaceAll("[*?\\\\]", "\\\\$0");
  }

  private static Automaton automatonOf(TextPattern pattern) {
    return switch (pattern.getKindCase()) {
      case WILDCARD -> wildcard(pattern.getWildcard(), pattern.getIgnoresCase());
      case REGEX -> regex(pattern.getRegex());
      case NEAR -> near(pattern);
      case KIND_NOT_SET -> Automata.makeEmpty();
    };
  }

  private static Automaton wildcard(String pattern, boolean ignoresCase) {
    List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
    PrimitiveIterator.OfInt letters = pattern.codePoints().iterator();
    while (letters.hasNext()) {
      int letter = letters.nextInt();
      if (letter == '*' || letter == '?') {
        parts.add(letter == '*' ? Automata.makeAnyString() : Automata.makeAnyChar());
      } else {
        int meant = letter == '\\' && letters.hasNext() ? letters.nextInt() : letter;
        parts.add(ignoresCase ? Automata.makeCaseInsensitiveChar(meant) : Automata.makeChar(meant));
      }
    }
    return Operations.concatenate(parts);
  }

  private static Automaton regex(String pattern) {
    if (pattern.replaceAll("\\\\.", "").contains("~")) {
      throw new InvalidInputException("a complement is not supported; for a tilde, write \\~");
    }
    RegExp parsed = new RegExp(pattern);
    if (sizeOf(parsed) > MOST_WORK) {
      throw new InvalidInputException("the pattern repeats its parts too often");
    }
    return parsed.toAutomaton();
  }

  /** About how many states it takes. Lucene writes out every repetition before it counts work. */
  private static double sizeOf(@Nullable RegExp part) {
    if (part == null) {
      return 0;
    }
    double first = sizeOf(part.exp1);
    double second = sizeOf(part.exp2);
    return switch (part.kind) {
      case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> first * (1.0 + Math.max(part.min, part.max));
      case REGEXP_INTERSECTION -> first * second;
      case REGEXP_STRING -> 1 + part.s.length();
      default -> 1 + first + second;
    };
  }

  private static Automaton near(TextPattern pattern) {
    String word = pattern.getNear();
    int letters = word.codePointCount(0, word.length());
    int fixed = word.offsetByCodePoints(0, Math.min(letters, pattern.getFixedLetters()));
    return new LevenshteinAutomata(word.substring(fixed), pattern.getSwaps())
        .toAutomaton(pattern.getEdits(), word.substring(0, fixed));
  }
}
