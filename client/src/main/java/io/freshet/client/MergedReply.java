package io.freshet.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hits of several searches as one list.
 *
 * @param hits each names its {@link Item#collection}
 * @param results for each search, all but its hits, such as its total and its marks of staleness
 */
public record MergedReply(
    List<Item> hits, List<SearchReply> results, double tookMs, @Nullable String requestId) {
  /** What orders the list. */
  public enum By {
    /** Each hit's rank in its own search, so that the searches take turns. */
    RANK,
    /** The sort keys, which must have the same types and directions in all the searches. */
    SORT
  }
}
