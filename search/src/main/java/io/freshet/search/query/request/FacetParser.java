package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.request.SearchRequest.FacetRequest;
import io.freshet.search.query.wire.Facet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
              parsed.put(name, facet(name, settings.withKeys(List.of("size", "edges")))));
    } else {
      facets
          .elements(Limits.FACETS)
          .forEach(name -> parsed.put(name.text(), facet(name.text(), name)));
    }
    return List.copyOf(parsed.values());
  }

  static Facet toWire(FacetRequest request) {
    Facet.Builder facet = Facet.newBuilder().setField(request.field().id());
    request.edges().forEach(edge -> facet.addEdges(IndexFields.toLong(edge)));
    return facet.setDepth(Math.max(LEAST_DEPTH, 2 * request.size())).build();
  }

  private FacetRequest facet(String name, Input settings) {
    NamedField field = NamedField.indexed(configuration, name, NamedField.COMPARABLE, settings);
    int size =
        settings
            .optional("size")
            .map(at -> at.integer(1, Limits.FACET_VALUES))
            .orElse(DEFAULT_SIZE);
    Optional<Input> edges = settings.optional("edges");
    if (edges.isPresent()) {
      return new FacetRequest(
          field.requireType(NamedField.NUMBERS, settings), size, edges(field, edges.get()));
    }
    return switch (field.spec().type()) {
      case KEYWORD -> new FacetRequest(field, size, List.of());
      case BOOLEAN -> new FacetRequest(field, size, List.of(true));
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
