package io.freshet.testbed.faults.history;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A read.
 *
 * @param items all that it could return
 * @param rank the catalog version that a condition turns on
 * @param awaited the write whose token it waits for
 * @param last whether it is part of the pass over the final state
 */
public record Question(
    Kind kind, List<Item> items, long rank, @Nullable Awaited awaited, boolean last) {
  public enum Kind {
    /** The row of one item or creator in staging. */
    STAGED,
    GET,
    BY_IDS,
    /** A whole pool. The kinds below narrow it. */
    POOL,
    AT_LEAST,
    BELOW,
    WORD,
    /** The few with the highest versions. */
    TOP,
    /** How many are at the rank or above, with no hits. */
    COUNT,
    /** Those whose derived tokens hold the word of the story at the rank. */
    TOKEN,
    /** All that have an embedding, the nearest to {@link #vector} first. */
    NEAR,
    /** Follows an import at the rank, and must show all of it. */
    IMPORTED,
    /** A whole pool, found by a query tree, with the figures of its ranks by origin. */
    TREE
  }

  public record Awaited(Lane lane, long position, String token) {}

  public static final int TOP_HITS = 5;
  public static final int MAX_HITS = 1000;

  private static final String TREE_AND_BUCKETS =
      """
      {"query": {"all": [{"phrase": "long stored", "slop": 4, "in": "catalog.title"}],
                 "any": [{"pattern": "tit?e"}, {"words": "unheard"}],
                 "none": [{"filter": {"catalog.rank": {"lt": 0}}}]},
       "aggregations": {"origins": {"values": "catalog.origin",
                                    "aggregations": {"ranks": {"stats": "catalog.rank"}}}}}
      """;

  public Question(Kind kind, List<Item> items, long rank) {
    this(kind, items, rank, null, false);
  }

  public Question waitingFor(Awaited write) {
    return new Question(kind, items, rank, write, last);
  }

  /** Whether an item with this catalog version meets the condition. */
  public boolean matches(long version) {
    return switch (kind) {
      case AT_LEAST, COUNT -> version >= rank;
      case BELOW -> version < rank;
      case WORD -> Group.word(version).equals(Group.word(rank));
      case STAGED, GET, BY_IDS, POOL, TOP, TOKEN, NEAR, IMPORTED, TREE -> true;
    };
  }

  /** Whether an item whose tokens are at this position meets the condition. */
  public boolean matchesTokens(long position) {
    long version = Lane.version(position);
    return kind != Kind.TOKEN
        || (position == Lane.settled(version) && Group.word(version).equals(Group.word(rank)));
  }

  public double[] vector() {
    return Group.embed(Group.plot(items.getFirst(), rank));
  }

  public boolean isSearch() {
    return kind != Kind.STAGED && kind != Kind.GET;
  }

  public String path() {
    Item item = items.getFirst();
    if (kind == Kind.STAGED) {
      return "/v1/staging/" + item + (item.pool() == Item.Pool.CREATOR ? "?group=creator" : "");
    }
    return isSearch()
        ? "/v1/search"
        : "/v1/items/" + item + (awaited == null ? "" : "?wait_for=" + awaited.token());
  }

  public ObjectNode toSearch(int limit) {
    ObjectNode search = JsonNodeFactory.instance.objectNode().put("limit", limit);
    ObjectNode filter = search.put("count", true).putObject("filter");
    if (kind == Kind.BY_IDS) {
      items.stream().map(Item::toString).forEach(filter.putArray("id")::add);
    } else if (kind == Kind.NEAR) {
      filter.put("catalog.pool", items.getFirst().poolName());
      Arrays.stream(vector())
          .forEach(
              search.putObject("vector").put("field", "embedding.vector").putArray("values")::add);
    } else {
      filter.put("catalog.pool", items.getFirst().poolName());
      search.putArray("sort").add("catalog.rank:desc");
      search.putArray("facets").add("catalog.origin");
    }
    switch (kind) {
      case AT_LEAST, COUNT -> filter.putObject("catalog.rank").put("gte", rank);
      case BELOW -> filter.putObject("catalog.rank").put("lt", rank);
      case WORD -> search.put("q", Group.word(rank)).put("typos", false).put("prefix", false);
      case TOKEN -> filter.put("tokens.words", Group.word(rank));
      case IMPORTED -> search.putArray("fields").add("catalog");
      case TREE -> search.setAll(JsonMapper.shared().readTree(TREE_AND_BUCKETS).asObject());
      case STAGED, GET, BY_IDS, POOL, TOP, NEAR -> {}
    }
    if (kind == Kind.TOP || kind == Kind.COUNT) {
      search.put("limit", kind == Kind.TOP ? TOP_HITS : 0);
    }
    return awaited == null ? search : search.put("wait_for", awaited.token());
  }

  @Override
  public String toString() {
    return kind
        + " "
        + (items.size() == 1 ? items.getFirst() : items.getFirst().poolName())
        + (rank == 0 ? "" : " " + rank)
        + (awaited == null ? "" : " waiting for " + awaited.token());
  }
}
