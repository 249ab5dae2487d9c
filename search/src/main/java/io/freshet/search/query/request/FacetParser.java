package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.request.SearchRequest.FacetRequest;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Filters;
import io.freshet.search.query.wire.Search;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the facets of a search: a list of fields, or each field with its settings. */
final class FacetParser {
  private static final int DEFAULT_SIZE = 10;

  /** A node sends more keywords than are shown, since another node may rank them higher. */
  private static final int LEAST_DEPTH = 500;

  private final Configuration configuration;

  FacetParser(Configuration configuration) {
    this.configuration = configuration;
  }

  List<FacetRequest> parse(Input facets) {
    Map<String, FacetRequest> parsed = new LinkedHashMap<>();
    if (facets.json().isObject()) {
      facets
          .members(Limits.FACETS)
          .forEach((name, settings) ->
              parsed.put(
                  name,
                  facet(name, settings.withKeys(List.of("size", "edges", "ignore_own_filter")))));
    } else {
      facets
          .elements(Limits.FACETS)
          .forEach(name -> parsed.put(name.text(), facet(name.text(), name)));
    }
    return List.copyOf(parsed.values());
  }

  /** Adds a facet, and moves into it those parts of the filter that it ignores. */
  static void add(FacetRequest request, Search.Builder search) {
    Facet.Builder facet = search.addFacetsBuilder().setField(request.field().id());
    request.edges().forEach(edge -> facet.addEdges(IndexFields.toLong(edge)));
    facet.setDepth(Math.max(LEAST_DEPTH, 2 * request.size())).setShown(request.size());
    if (request.ignoresOwnFilter() && search.hasFilter()) {
      List<Filter> parts = partsOf(search.getFilter()).toList();
      Filters.Builder rest = search.clearFilter().getFilterBuilder().getAllBuilder();
      for (Filter part : parts) {
        (isOnlyAbout(facet.getField(), part) ? facet.getOwnBuilder().getAllBuilder() : rest)
            .addFilters(part);
      }
    }
  }

  private static Stream<Filter> partsOf(Filter filter) {
    return filter.hasAll()
        ? filter.getAll().getFiltersList().stream().flatMap(FacetParser::partsOf)
        : Stream.of(filter);
  }

  private static boolean isOnlyAbout(FieldId field, Filter filter) {
    return switch (filter.getKindCase()) {
      case ALL -> filter.getAll().getFiltersList().stream().allMatch(at -> isOnlyAbout(field, at));
      case ANY ->
          filter.getAny().getFiltersCount() > 0
              && filter.getAny().getFiltersList().stream().allMatch(at -> isOnlyAbout(field, at));
      case NOT -> isOnlyAbout(field, filter.getNot());
      case NUMBERS -> filter.getNumbers().getField().equals(field);
      case KEYWORDS -> filter.getKeywords().getField().equals(field);
      case KEYWORD_RANGE -> filter.getKeywordRange().getField().equals(field);
      case SOME_CHILD -> isOnlyAbout(field, filter.getSomeChild().getFilter());
      case KEYWORD_PATTERN -> filter.getKeywordPattern().getField().equals(field);
      case NUMBER_SET -> filter.getNumberSet().getField().equals(field);
      case IDS, QUERY, HAS_TEXT, AREA, KIND_NOT_SET -> false;
    };
  }

  private FacetRequest facet(String name, Input settings) {
    NamedField field = NamedField.indexed(configuration, name, NamedField.COMPARABLE, settings);
    int size =
        settings
            .optional("size")
            .map(at -> at.integer(1, Limits.FACET_VALUES))
            .orElse(DEFAULT_SIZE);
    boolean ignoresOwn = settings.flag("ignore_own_filter");
    Optional<Input> edges = settings.optional("edges");
    if (edges.isPresent()) {
      return new FacetRequest(
          field.requireType(NamedField.NUMBERS, settings),
          size,
          edges(field, edges.get()),
          ignoresOwn);
    }
    return switch (field.spec().type()) {
      case KEYWORD -> new FacetRequest(field, size, List.of(), ignoresOwn);
      case BOOLEAN -> new FacetRequest(field, size, List.of(true), ignoresOwn);
      default ->
          throw settings.refuse(
              "numbers are counted in ranges, as in {\"" + name + "\": {\"edges\": [10, 100]}}");
    };
  }

  private static List<Object> edges(NamedField field, Input given) {
    List<Object> edges = new ArrayList<>();
    for (Input edge : given.elements(Limits.FACET_EDGES)) {
      Object value = edge.value(field.spec());
      if (!edges.isEmpty() && IndexFields.toLong(value) <= IndexFields.toLong(edges.getLast())) {
        throw edge.refuse("each edge must be above the one before it");
      }
      edges.add(value);
    }
    if (edges.isEmpty()) {
      throw given.refuse("give at least one edge");
    }
    return edges;
  }
}
