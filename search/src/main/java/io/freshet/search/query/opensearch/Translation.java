package io.freshet.search.query.opensearch;

import com.google.common.collect.ObjectArrays;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** One search of OpenSearch's API, as a search of Freshet's own in one collection. */
final class Translation {
  static final int MOST_HITS = 10_000;

  private static final String[] KEYS = {
    "query",
    "from",
    "size",
    "sort",
    "search_after",
    "_source",
    "track_total_hits",
    "track_scores",
    "post_filter",
    "collapse",
    "highlight",
    "aggs",
    "aggregations",
    "timeout"
  };

  /** Some clients send these whether or not they were asked for, and only false is supported. */
  private static final String[] SWITCHES = {"explain", "version", "seq_no_primary_term", "profile"};

  final ObjectNode search = Nodes.object();
  final int from;
  final int size;

  /** Up to how many matches are counted; -1 if none are. */
  final int mostCounted;

  final Sorts sorts;
  final SourceFilter source;
  final Optional<Highlights> highlights;
  final Optional<NamedField> collapsedBy;
  final List<Shape> shapes;

  Translation(Input body, Mapping mapping) {
    Literals.withKeys(body, ObjectArrays.concat(KEYS, SWITCHES, String.class));
    for (String key : SWITCHES) {
      Literals.setting(body, key, "false");
    }
    Queries queries = new Queries(mapping);
    body.optional("query").ifPresent(query -> search.set("query", queries.translate(query)));
    body.optional("post_filter")
        .ifPresent(query -> search.set("post_filter", queries.filter(query)));
    from = Literals.count(body, "from", 0);
    size = Literals.count(body, "size", 10);
    if ((long) from + size > MOST_HITS) {
      throw body.refuse(
          "from plus size may be at most " + MOST_HITS + "; page deeper with search_after");
    }
    if (from > 0 && body.optional("search_after").isPresent()) {
      throw body.refuse("from must be 0 with search_after");
    }
    // The hits of several collections are merged, so each gives all of its own from the first on.
    boolean isMerged = mapping.all().size() > 1;
    search
        .put("offset", isMerged ? 0 : from)
        .put("limit", isMerged && size > 0 ? from + size : size)
        .put("sort_values", true);
    mostCounted = body.optional("track_total_hits").map(Translation::mostCounted).orElse(MOST_HITS);
    search.put("count", mostCounted >= 0);
    body.optional("timeout")
        .filter(span -> !Literals.text(span).equals("-1"))
        .map(Dates::span)
        .filter(millis -> millis > 0)
        .ifPresent(millis -> search.put("timeout_ms", Math.min(millis, 60_000)));
    sorts = new Sorts(body, mapping);
    sorts.addTo(search, body);
    source = body.optional("_source").map(SourceFilter::of).orElse(SourceFilter.ALL);
    source.addTo(search, mapping.own());
    highlights = body.optional("highlight").map(asked -> new Highlights(asked, mapping));
    highlights.ifPresent(asked -> asked.addTo(search));
    collapsedBy =
        body.optional("collapse")
            .map(at -> mapping.shared(Literals.withKeys(at, "field").required("field")));
    collapsedBy.ifPresent(
        field -> search.putObject("collapse").put("field", field.name()).put("join_missing", true));
    shapes = new Aggregations(mapping, queries).translate(body, search, 1);
  }

  private static int mostCounted(Input given) {
    return switch (Literals.text(given)) {
      case "true" -> Integer.MAX_VALUE;
      case "false", "-1" -> -1;
      default -> Literals.count(given);
    };
  }
}
