package io.freshet.search.query.opensearch;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Language;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.LeafParser;
import io.freshet.search.query.request.NamedField;
import io.freshet.search.query.tree.Patterns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** How one clause looks for a text in fields of any type. */
final class Texts {
  /** OpenSearch takes only so many completions or near spellings, and Freshet takes all. */
  private static final int USUAL_EXPANSIONS = 50;

  private static final Pattern AUTO = Pattern.compile("(?i)AUTO(?::(\\d{1,4}),(\\d{1,4}))?");

  enum Kind {
    WORDS,
    WORDS_AND_PREFIX,
    PHRASE,
    PHRASE_AND_PREFIX
  }

  Kind kind = Kind.WORDS;
  boolean needsEveryWord;
  Optional<Input> minimumShouldMatch = Optional.empty();
  @Nullable ObjectNode typos;
  int slop;

  /** Whether a field that cannot hold the text is passed over. */
  boolean isLenient;

  /** Whether the words may be spread over the text fields. */
  boolean crossesFields;

  double shareOfOtherFields;

  private final Dates dates;
  private final Input at;

  Texts(Dates dates, Input at) {
    this.dates = dates;
    this.at = at;
  }

  static ObjectNode leaf(String kind, String text, NamedField field) {
    return Nodes.object().put(kind, text).put("in", field.name()).put("joined", false);
  }

  /** Takes the settings for a {@code type} of {@code multi_match}, and its {@code tie_breaker}. */
  void readType(Input clause) {
    String type =
        Literals.setting(
            clause,
            "type",
            "best_fields",
            "most_fields",
            "cross_fields",
            "phrase",
            "phrase_prefix",
            "bool_prefix");
    kind =
        switch (type) {
          case "phrase" -> Kind.PHRASE;
          case "phrase_prefix" -> Kind.PHRASE_AND_PREFIX;
          case "bool_prefix" -> Kind.WORDS_AND_PREFIX;
          default -> Kind.WORDS;
        };
    crossesFields = type.equals("cross_fields");
    shareOfOtherFields =
        Literals.number(
            clause,
            "tie_breaker",
            type.equals("most_fields") || type.equals("bool_prefix") ? 1 : 0);
  }

  /** The {@code typos} of Freshet's own API. */
  static ObjectNode typos(Input fuzziness, int fixedLetters, boolean swaps) {
    ObjectNode typos = Nodes.object().put("fixed_letters", fixedLetters).put("swaps", swaps);
    Matcher auto = AUTO.matcher(Literals.text(fuzziness));
    if (auto.matches()) {
      return typos
          .put("one_from", Integer.parseInt(requireNonNullElse(auto.group(1), "3")))
          .put("two_from", Integer.parseInt(requireNonNullElse(auto.group(2), "6")));
    }
    int edits = Literals.count(fuzziness);
    return edits == 0 ? typos : typos.put(edits == 1 ? "one_from" : "two_from", 0);
  }

  static void requireUsualExpansions(Input clause, String key) {
    if (Literals.count(clause, key, USUAL_EXPANSIONS) < USUAL_EXPANSIONS) {
      throw clause.refuse(
          "Freshet takes every completion and near spelling, so it does not support a lower "
              + key);
    }
  }

  /** Empty if the text has no word, and all the fields need words. */
  Optional<ObjectNode> in(List<Mapping.Weighted> fields, String text) {
    List<ObjectNode> branches = new ArrayList<>();
    Map<Optional<Language>, ObjectNode> crossing = new HashMap<>();
    for (Mapping.Weighted one : fields) {
      NamedField field = one.field();
      if (field.spec().type() != FieldType.TEXT) {
        branches.add(Nodes.weighted(leniently(() -> inValues(field, text)), one.weight()));
      } else if (LeafParser.wordsIn(text) > 0) {
        Optional<Language> language = Optional.ofNullable(field.spec().language());
        ObjectNode leaf = crossesFields ? crossing.get(language) : null;
        if (leaf == null) {
          leaf = inText(text);
          crossing.put(language, leaf);
          branches.add(leaf);
        }
        leaf.withObjectProperty("in").put(field.name(), one.weight());
      }
    }
    return branches.isEmpty() && !fields.isEmpty()
        ? Optional.empty()
        : Optional.of(Nodes.best(branches, shareOfOtherFields));
  }

  /** One branch for each field. */
  ObjectNode inEach(List<Mapping.Weighted> fields, Function<NamedField, ObjectNode> branch) {
    return Nodes.best(
        fields.stream()
            .map(one -> Nodes.weighted(leniently(() -> branch.apply(one.field())), one.weight()))
            .toList(),
        shareOfOtherFields);
  }

  private ObjectNode leniently(Supplier<ObjectNode> node) {
    try {
      return node.get();
    } catch (InvalidInputException refused) {
      if (!isLenient) {
        throw refused;
      }
      return Nodes.none();
    }
  }

  private ObjectNode inText(String text) {
    int end = Token.allOf(text).stream().mapToInt(Token::end).max().orElse(0);
    // Whatever follows the last word ends it, but not in a phrase.
    boolean goesOn =
        kind == Kind.PHRASE_AND_PREFIX || (kind == Kind.WORDS_AND_PREFIX && end == text.length());
    ObjectNode leaf = Nodes.object().put("joined", false).put("prefix", goesOn);
    String typed = goesOn ? text.substring(0, end) : text;
    if (kind == Kind.PHRASE || kind == Kind.PHRASE_AND_PREFIX) {
      return leaf.put("phrase", typed).put("slop", slop);
    }
    int words = LeafParser.wordsIn(text);
    int optional = needsEveryWord ? 0 : words;
    int asked =
        words == 1
            ? 0
            : minimumShouldMatch.map(rule -> MinimumShouldMatch.of(rule, optional)).orElse(0);
    leaf.put("words", typed).put("at_least", Math.max(1, words - optional + asked));
    return typos == null ? leaf : leaf.set("typos", typos);
  }

  private ObjectNode inValues(NamedField field, String text) {
    boolean isKeyword = field.spec().type() == FieldType.KEYWORD;
    if (kind == Kind.PHRASE_AND_PREFIX) {
      throw at.refuse(
          "a phrase with a prefix needs a text field, which " + field.name() + " is not");
    }
    if (kind == Kind.WORDS_AND_PREFIX && isKeyword) {
      return Values.wildcard(field, Patterns.escape(text) + "*", /* ignoresCase= */ false, at);
    }
    return typos != null
        ? Values.near(field, text, typos, at)
        : Values.oneOf(field, List.of(Literals.textAt(text, at)), dates);
  }
}
