package io.freshet.search.query.request;

import com.google.common.base.CharMatcher;
import io.freshet.search.index.text.NormalText;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Typed text inside a pair of double quotes, or outside any.
 *
 * @param last whether more letters may follow it
 */
record Stretch(TypedText text, boolean quoted, boolean last) {
  /** Which of them opens differs by language and by keyboard, so any two make a pair. */
  private static final String QUOTES = "\"“”„‟⹂«»〝〞〟❝❞";

  private static final CharMatcher ANY_QUOTE = CharMatcher.anyOf(QUOTES);

  /** A quote after a digit means inches, and opens nothing. */
  private static final Pattern PHRASE =
      Pattern.compile("(?<!\\d)[%1$s]([^%1$s]*)[%1$s]".formatted(QUOTES));

  /**
   * Those that hold a word.
   *
   * @param languages those of the searched fields
   */
  static List<Stretch> allOf(Input input, List<String> languages) {
    String typed = new NormalText(input.text(Limits.QUERY_CHARS)).text();
    List<Stretch> all = new ArrayList<>();
    int from = 0;
    List<MatchResult> phrases =
        ANY_QUOTE.matchesAnyOf(typed) ? PHRASE.matcher(typed).results().toList() : List.of();
    for (MatchResult phrase : phrases) {
      TypedText before = new TypedText(typed.substring(from, phrase.start()), languages);
      all.add(new Stretch(before, /* quoted= */ false, /* last= */ false));
      TypedText inside = new TypedText(phrase.group(1), languages);
      all.add(new Stretch(inside, /* quoted= */ true, /* last= */ false));
      from = phrase.end();
    }
    TypedText rest = new TypedText(typed.substring(from), languages);
    all.add(new Stretch(rest, /* quoted= */ false, /* last= */ true));
    all.removeIf(stretch -> stretch.text.size() == 0);
    int words = 0;
    for (Stretch stretch : all) {
      words += stretch.text.size();
    }
    refuseTooMany(words, languages, input);
    return all;
  }

  static void refuseTooMany(int words, List<String> languages, Input input) {
    if (words > Limits.TERMS) {
      throw input.refuse("at most " + Limits.TERMS + " words are allowed, not " + words);
    }
    if (words * languages.size() > Limits.STEMMED_WORDS) {
      throw input.refuse(
          "words times the searched fields' languages may be at most %d, not %d times %d; use fewer words, or name fewer fields in 'search_in'"
              .formatted(Limits.STEMMED_WORDS, words, languages.size()));
    }
  }
}
