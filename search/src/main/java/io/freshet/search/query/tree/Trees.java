package io.freshet.search.query.tree;

import com.google.common.collect.Iterables;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Query;
import io.freshet.search.query.wire.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Walks a query tree. */
public final class Trees {
  private Trees() {}

  /** The leaves whose words add to a score, in the order in which statistics list them. */
  public static List<Words> scoredWords(Query query) {
    List<Words> leaves = new ArrayList<>();
    addScored(query, leaves);
    return leaves;
  }

  private static void addScored(Query query, List<Words> leaves) {
    if (query.getWeight() > 0) {
      if (query.hasWords()) {
        leaves.add(query.getWords());
      }
      wantedBranches(query).forEach(branch -> addScored(branch, leaves));
    }
  }

  /** Gives each leaf of words, and each condition on values, that is under no negation. */
  public static void forEachWanted(Query query, Consumer<Words> words, Consumer<Filter> values) {
    if (query.hasWords()) {
      words.accept(query.getWords());
    } else if (query.hasFilter()) {
      forEachWanted(query.getFilter(), words, values);
    }
    wantedBranches(query).forEach(branch -> forEachWanted(branch, words, values));
  }

  private static void forEachWanted(Filter filter, Consumer<Words> words, Consumer<Filter> values) {
    if (filter.hasQuery()) {
      forEachWanted(filter.getQuery(), words, values);
    } else if (filter.hasAll() || filter.hasAny()) {
      (filter.hasAll() ? filter.getAll() : filter.getAny())
          .getFiltersList()
          .forEach(part -> forEachWanted(part, words, values));
    } else if (!filter.hasNot()) {
      values.accept(filter);
    }
  }

  private static Iterable<Query> wantedBranches(Query query) {
    return switch (query.getKindCase()) {
      case BRANCHES ->
          Iterables.concat(query.getBranches().getAllList(), query.getBranches().getAnyList());
      case BEST -> query.getBest().getBranchesList();
      case RESCORED -> List.of(query.getRescored().getQuery());
      case WORDS, FILTER, KIND_NOT_SET -> List.of();
    };
  }
}
