package io.freshet.search.query.request;

import io.freshet.search.query.tree.Trees;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.SortKey;
import java.util.ArrayList;
import java.util.List;

/** The ways in which a search's clauses can be met, in the order in which statistics list them. */
public final class Forms {
  /** People rarely mistype the first letter, and fixing it spares most of the dictionary. */
  public static final int FIXED_LETTERS = 1;

  private Forms() {}

  /** Each clause, followed by its stemmed forms and its variants. */
  public static List<Clause> of(List<Clause> clauses) {
    List<Clause> all = new ArrayList<>();
    for (Clause clause : clauses) {
      all.add(clause);
      all.addAll(clause.getStemmedList());
      all.addAll(of(clause.getVariantsList()));
    }
    return all;
  }

  /** Whether other words meet it too. They have a rarity of their own. */
  public static boolean isLoose(Clause form) {
    return form.getPrefix() || form.getTypos() > 0 || form.hasPattern();
  }

  /** Whether the order of the hits depends on what their words score. */
  public static boolean areScored(Search search) {
    return isOrderedByScore(search)
        && (search.getWords().getWantedCount() > 0
            || !Trees.scoredWords(search.getQuery()).isEmpty());
  }

  public static boolean isOrderedByScore(Search search) {
    boolean byScore = search.getSortCount() == 0;
    for (SortKey key : search.getSortList()) {
      byScore |= key.getKind() == SortKey.Kind.SCORE;
    }
    return byScore;
  }
}
