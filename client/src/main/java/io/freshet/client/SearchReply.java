package io.freshet.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The answer to a search.
 *
 * @param next the {@code after} of the next page
 * @param total how many items match, if the query asked for a count
 * @param partial whether shards are missing; only a query that allows it gets such an answer
 * @param lagging whether a shard may lack changes that were acknowledged over 5 s ago
 * @param staleSources the sources that are over 5 s behind or have a gap
 * @param suggestion the words in a likelier spelling, if the query asked for one and there is one
 * @param cut where every shard was read
 * @param tookMs from the request's arrival at the node until its hits were there
 * @param requestId under which the node logs the request, if it was slow
 * @param profile the time by stage, if the query asked for that
 * @param aggregations by their names in the query
 */
public record SearchReply(
    List<Item> hits,
    @Nullable String next,
    @Nullable Long total,
    @Nullable JsonNode facets,
    boolean partial,
    boolean lagging,
    List<String> staleSources,
    @Nullable String suggestion,
    @Nullable String cut,
    double tookMs,
    @Nullable String requestId,
    @Nullable JsonNode profile,
    @Nullable JsonNode aggregations) {
  public SearchReply {
    staleSources = Objects.requireNonNullElse(staleSources, List.of());
  }

  /** Without aggregations, as release 0.6.0 had it. */
  public SearchReply(
      List<Item> hits,
      @Nullable String next,
      @Nullable Long total,
      @Nullable JsonNode facets,
      boolean partial,
      boolean lagging,
      List<String> staleSources,
      @Nullable String suggestion,
      @Nullable String cut,
      double tookMs,
      @Nullable String requestId,
      @Nullable JsonNode profile) {
    this(
        hits,
        next,
        total,
        facets,
        partial,
        lagging,
        staleSources,
        suggestion,
        cut,
        tookMs,
        requestId,
        profile,
        null);
  }
}
