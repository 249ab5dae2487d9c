package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.search.query.wire.BestBranch;
import io.freshet.search.query.wire.Branches;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Query;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads the query trees of one search, and counts their size together. {@code
 * docs/reference/queries.md} describes them.
 */
final class TreeParser {
  private static final String WEIGHT = "weight";
  private static final List<String> KINDS =
      List.of("words", "phrase", "pattern", "filter", "best", "query", "all", "any", "none");

  private final Configuration configuration;
  private final Times orderTimes;
  private final LeafParser leaves;
  private final FilterParser filters;
  private int clauses;
  private int depth;
  private boolean isNew;

  /**
   * @param orderTimes those of the first page, by which functions score
   */
  TreeParser(Configuration configuration, Times times, Times orderTimes) {
    this.configuration = configuration;
    this.orderTimes = orderTimes;
    leaves = new LeafParser(configuration);
    filters = FilterParser.inTrees(configuration, times, this);
  }

  /** Notes that the search has something which release 0.6.0 cannot read. */
  void noteNew() {
    isNew = true;
  }

  boolean hasSeenNew() {
    return isNew;
  }

  /** A filter that shares the limits of the trees. */
  Filter filter(Input filter) {
    noteNew();
    return filters.parse(filter);
  }

  LeafParser leaves() {
    return leaves;
  }

  /** Counts one more clause, or condition of a filter. */
  void count(Input at) {
    if (++clauses > Limits.CLAUSES) {
      throw at.refuse("a search may have at most " + Limits.CLAUSES + " clauses");
    }
  }

  /** The bound keeps a search's message within the depth to which nodes decode one. */
  <T> T nested(Input at, int levels, Supplier<T> inner) {
    depth += levels;
    if (depth > Limits.TREE_NESTING) {
      throw at.refuse("a query may be nested at most " + Limits.TREE_NESTING + " deep");
    }
    T parsed = inner.get();
    depth -= levels;
    return parsed;
  }

  Query parse(Input node) {
    noteNew();
    count(node);
    float weight =
        node.optional(WEIGHT).map(at -> at.weight(Limits.TREE_WEIGHT)).orElse(1.0).floatValue();
    return nested(node, 1, () -> unweighted(node)).setWeight(weight).build();
  }

  private Query.Builder unweighted(Input node) {
    Query.Builder query = Query.newBuilder();
    return switch (KINDS.stream().filter(node.members()::containsKey).findFirst().orElse("all")) {
      case "words" -> query.setWords(leaves.words(node));
      case "phrase" -> query.setWords(leaves.phrase(node));
      case "pattern" ->
          query.setFilter(
              Filter.newBuilder().setQuery(Query.newBuilder().setWords(leaves.pattern(node))));
      case "filter" ->
          query.setFilter(filter(node.withKeys(List.of("filter", WEIGHT)).required("filter")));
      case "best" -> query.setBest(best(node.withKeys(List.of("best", "others", WEIGHT))));
      case "query" ->
          query.setRescored(new FunctionParser(configuration, orderTimes, this).parse(node));
      default -> query.setBranches(branches(node));
    };
  }

  private List<Query> each(Input node, String key) {
    return node.optional(key).map(at -> at.elements(Limits.CLAUSES)).orElse(List.of()).stream()
        .map(this::parse)
        .toList();
  }

  private BestBranch.Builder best(Input node) {
    return BestBranch.newBuilder()
        .addAllBranches(each(node, "best"))
        .setShareOfOthers(node.optional("others").map(at -> at.weight(1)).orElse(0.0).floatValue());
  }

  private Branches.Builder branches(Input node) {
    node.withKeys(Stream.concat(KINDS.stream(), Stream.of("at_least", WEIGHT)).toList());
    int usual = node.optional("any").isPresent() ? 1 : 0;
    return Branches.newBuilder()
        .addAllAll(each(node, "all"))
        .addAllAny(each(node, "any"))
        .addAllNone(each(node, "none"))
        .setLeast(
            node.optional("at_least").map(at -> at.integer(0, Integer.MAX_VALUE)).orElse(usual));
  }
}
