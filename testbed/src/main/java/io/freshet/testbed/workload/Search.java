package io.freshet.testbed.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A viewer's query for a page of ten titles.
 *
 * @param words all must match; none for a vector query
 * @param longestSeconds the longest duration wanted, if there is a limit
 * @param sorted by views, in place of relevance boosted by quality
 * @param fetches whether it asks for its hits' catalog group, and not only for their ids
 * @param counts whether it also asks for the number of matches, and for facets of tags and duration
 */
public record Search(
    List<String> words,
    float @Nullable [] vector,
    String category,
    @Nullable Integer longestSeconds,
    boolean sorted,
    boolean fetches,
    boolean counts) {
  public static final int PAGE = 10;

  public Search(
      List<String> words,
      float @Nullable [] vector,
      String category,
      @Nullable Integer longestSeconds,
      boolean sorted,
      boolean fetches) {
    this(words, vector, category, longestSeconds, sorted, fetches, false);
  }

  /** As a results page asks for it. A vector query has no matches to count. */
  public Search withCounts() {
    return new Search(words, vector, category, longestSeconds, sorted, fetches, vector == null);
  }

  public Search forIdsOnly() {
    return new Search(words, vector, category, longestSeconds, sorted, false, counts);
  }

  /** Whether an item passes the filters. */
  public boolean admits(Catalogue.Listing listing) {
    return listing.category().equals(category)
        && (longestSeconds == null || listing.seconds() <= longestSeconds);
  }

  /** The body of {@code POST /v1/search}. Hits hold whole records. */
  public ObjectNode toJson() {
    ObjectNode body = JsonMapper.shared().createObjectNode().put("limit", PAGE);
    ObjectNode filter = body.putObject("filter").put("catalog.category", category);
    if (longestSeconds != null) {
      filter.putObject("catalog.duration").put("lte", longestSeconds);
    }
    if (vector != null) {
      ArrayNode values =
          body.putObject("vector").put("field", "embedding.vector").putArray("values");
      for (float component : vector) {
        values.add(component);
      }
      return body;
    }
    body.put("q", String.join(" ", words));
    if (counts) {
      ObjectNode facets = body.put("count", true).putObject("facets");
      facets.putObject("tags.tags");
      facets.putObject("catalog.duration").putArray("edges").add(240).add(1200);
    }
    if (sorted) {
      body.putArray("sort").add("engagement.views:desc");
    } else {
      body.putObject("boost").putObject("quality.score").put("weight", 1).put("max", 1);
    }
    return body;
  }
}
