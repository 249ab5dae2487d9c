package io.freshet.model.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sets of words and phrases that mean the same. Only queries read them, so no index holds any. */
public final class Synonyms {
  private static final int MAX_IN_A_SET = 32;
  private static final int MAX_CHARS = 64;

  private final List<List<String>> sets;

  /** Every search looks them up by it. */
  private final int hash;

  Synonyms(Setting given) {
    boolean isEmpty = !given.isGiven() || (given.json().isArray() && given.json().isEmpty());
    sets = isEmpty ? List.of() : given.values().stream().map(Synonyms::set).toList();
    hash = sets.hashCode();
  }

  private static List<String> set(Setting given) {
    List<String> set = given.values().stream().map(Synonyms::member).distinct().toList();
    if (set.size() < 2 || set.size() > MAX_IN_A_SET) {
      throw given.error(
          "expected lists of 2 to %d synonyms each, as in [[tv, television], [nyc, new york]], but that of %s has %d"
              .formatted(MAX_IN_A_SET, Names.quote(set.getFirst()), set.size()));
    }
    return set;
  }

  private static String member(Setting given) {
    String text = given.text();
    if (text.length() > MAX_CHARS || text.isBlank()) {
      throw given.error(
          "a synonym has 1 to " + MAX_CHARS + " characters, but found " + Names.quote(text));
    }
    return text;
  }

  public List<List<String>> sets() {
    return sets;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Synonyms that && sets.equals(that.sets);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
