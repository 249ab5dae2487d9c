package io.freshet.search.query.request;

import com.google.common.collect.Lists;
import io.freshet.model.config.Configuration;
import io.freshet.search.index.text.NormalText;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.tree.Patterns;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.TextPattern;
import io.freshet.search.query.wire.Words;
import io.freshet.search.query.wire.WordsOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Reads the leaves of one search's trees that look for words, and its patterns. */
public final class LeafParser {
  private static final String IN = "in";
  private static final String PREFIX = "prefix";
  private static final String JOINED = "joined";
  private static final int NEVER = Integer.MAX_VALUE;

  private final Configuration configuration;
  private int words;
  private int loose;
  private int roomForSynonyms = Limits.SYNONYMS;

  LeafParser(Configuration configuration) {
    this.configuration = configuration;
  }

  /** How many words a leaf makes of a text, which its {@code at_least} counts. */
  public static int wordsIn(String text) {
    return wordsOf(text).size();
  }

  /** Those words, each as it was typed. */
  public static List<String> wordsOf(String text) {
    return Lists.transform(
        new TypedText(new NormalText(text).text(), List.of()).tokens(), Token::spelling);
  }

  Words words(Input node) {
    node.withKeys(List.of("words", IN, "at_least", PREFIX, "typos", JOINED, "weight"));
    Words.Builder leaf = searchedIn(node);
    Input given = node.required("words");
    TypedText text = read(given, leaf);
    List<Clause.Builder> clauses = new ArrayList<>();
    for (Clause word : text.words(node.flag(PREFIX))) {
      Clause.Builder clause = withJoinedIfAsked(word, node);
      node.optional("typos").ifPresent(typos -> allowTypos(clause, typos));
      if (Forms.isLoose(clause.build())) {
        countLoose(given);
      }
      clauses.add(clause);
    }
    if (!configuration.synonyms().sets().isEmpty()) {
      roomForSynonyms =
          Thesaurus.of(configuration.synonyms()).addTo(clauses, text, 0, roomForSynonyms);
    }
    if (roomForSynonyms < 0) {
      throw given.refuse("the words may have at most " + Limits.SYNONYMS + " synonyms in all");
    }
    int least = node.optional("at_least").map(at -> at.integer(1, NEVER)).orElse(clauses.size());
    if (clauses.isEmpty() || least > clauses.size()) {
      return leaf.addWanted(WordsParser.NO_WORD).build();
    }
    clauses.forEach(leaf::addWanted);
    return leaf.setAny(least < clauses.size()).setLeast(least).build();
  }

  Words phrase(Input node) {
    node.withKeys(List.of("phrase", IN, "slop", PREFIX, JOINED, "weight"));
    Words.Builder leaf = searchedIn(node);
    Input given = node.required("phrase");
    TypedText text = read(given, leaf);
    int slop = node.optional("slop").map(at -> at.integer(0, Limits.SLOP)).orElse(0);
    if (text.size() == 0) {
      return leaf.addWanted(WordsParser.NO_WORD).build();
    }
    boolean isUnfinished = node.flag(PREFIX);
    if (isUnfinished) {
      countLoose(given);
    }
    if (isUnfinished && text.size() == 1) {
      return leaf.addWanted(text.words(true).getFirst()).build();
    }
    Clause.Builder phrase =
        isUnfinished
            ? text.stemmed(text.tokens(), word -> !word.equals(text.tokens().getLast()))
            : text.phrase().toBuilder();
    if (!joins(node)) {
      keepVariants(phrase, variant -> variant.getTermsCount() == text.size());
    }
    loosen(phrase, slop, isUnfinished);
    return leaf.addWanted(phrase).build();
  }

  private static void loosen(Clause.Builder phrase, int slop, boolean isUnfinished) {
    phrase.setSlop(slop).setIsUnfinished(isUnfinished);
    phrase.getStemmedBuilderList().forEach(form -> loosen(form, slop, isUnfinished));
    phrase.getVariantsBuilderList().forEach(form -> loosen(form, slop, isUnfinished));
  }

  Words pattern(Input node) {
    Input given = node.withKeys(List.of("pattern", IN, "weight")).required("pattern");
    TextPattern.Builder pattern =
        TextPattern.newBuilder().setWildcard(Token.folded(given.text(Limits.PATTERN_CHARS)));
    return searchedIn(node)
        .addWanted(WordsParser.NO_WORD.toBuilder().setPattern(checked(pattern, given)))
        .build();
  }

  /** Counts a pattern, and refuses one that no node could use. */
  TextPattern checked(TextPattern.Builder pattern, Input at) {
    countLoose(at);
    if (!pattern.hasNear()) {
      at.placed(() -> Patterns.compile(pattern.build()));
    }
    return pattern.build();
  }

  private void countLoose(Input at) {
    if (++loose > Limits.EXPANSIONS) {
      throw at.refuse(
          "a search may have at most %d patterns, prefixes and words with typos"
              .formatted(Limits.EXPANSIONS));
    }
  }

  /** A field that is named is searched for phrases too. */
  private Words.Builder searchedIn(Input node) {
    WordsParser fields = new WordsParser(configuration);
    Words.Builder leaf =
        Words.newBuilder()
            .addAllFields(node.optional(IN).map(fields::fields).orElseGet(fields::allFields));
    if (node.optional(IN).isPresent()
        || leaf.getFieldsList().stream().noneMatch(TextField::getPhrases)) {
      leaf.getFieldsBuilderList().forEach(field -> field.setPhrases(true));
    }
    return leaf;
  }

  private TypedText read(Input given, WordsOrBuilder leaf) {
    List<String> languages = WordsParser.languagesOf(leaf);
    TypedText text =
        new TypedText(new NormalText(given.text(Limits.QUERY_CHARS)).text(), languages);
    Stretch.refuseTooMany(text.size(), languages, given);
    words += text.size() * Math.max(1, languages.size());
    if (words > Limits.TREE_WORDS) {
      throw given.refuse(
          "the clauses of a search may have at most " + Limits.TREE_WORDS + " words together");
    }
    return text;
  }

  private static boolean joins(Input node) {
    return node.optional(JOINED).map(Input::flag).orElse(true);
  }

  private static Clause.Builder withJoinedIfAsked(Clause word, Input node) {
    Clause.Builder clause = word.toBuilder();
    keepVariants(clause, variant -> joins(node) || variant.getRelation() != Clause.Relation.JOINED);
    return clause;
  }

  private static void keepVariants(Clause.Builder clause, Predicate<Clause> wanted) {
    List<Clause> kept = clause.getVariantsList().stream().filter(wanted).toList();
    clause.clearVariants().addAllVariants(kept);
  }

  private static void allowTypos(Clause.Builder word, Input typos) {
    if (typos.json().isBoolean()) {
      word.setTypos(typos.flag() ? Typos.allowedIn(word.getTerms(0)) : 0);
    } else {
      TextPattern.Builder near = near(word.getTerms(0), typos);
      if (near.getEdits() > 0 && !word.getPrefix()) {
        word.setPattern(near);
      }
    }
  }

  /** The texts that are near one, by the settings of {@code typos}. */
  static TextPattern.Builder near(String text, Input typos) {
    typos.withKeys(List.of("one_from", "two_from", "fixed_letters", "swaps"));
    int letters = text.codePointCount(0, text.length());
    ToIntFunction<String> from =
        key -> typos.optional(key).map(at -> at.integer(0, NEVER)).orElse(NEVER);
    int edits =
        letters >= from.applyAsInt("two_from") ? 2 : letters >= from.applyAsInt("one_from") ? 1 : 0;
    return TextPattern.newBuilder()
        .setNear(text)
        .setEdits(letters > Limits.LETTERS_WITH_TYPOS ? 0 : edits)
        .setFixedLetters(typos.optional("fixed_letters").map(at -> at.integer(0, NEVER)).orElse(0))
        .setSwaps(typos.optional("swaps").map(Input::flag).orElse(true));
  }
}
