package io.freshet.search.query.opensearch;

import com.google.common.collect.Lists;
import io.freshet.model.json.Json;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes the nodes of Freshet's own query trees. */
final class Nodes {
  private static final String WEIGHT = "weight";

  private Nodes() {}

  static ObjectNode object() {
    return Json.MAPPER.createObjectNode();
  }

  static ObjectNode all() {
    return filter(object());
  }

  static ObjectNode none() {
    return anyOf(List.of());
  }

  static ObjectNode filter(JsonNode filter) {
    return object().set("filter", filter);
  }

  static ObjectNode condition(NamedField field, JsonNode condition) {
    return filter(object().set(field.name(), condition));
  }

  /** What matches one of them scores 1. */
  static ObjectNode anyOf(List<ObjectNode> nodes) {
    if (nodes.size() == 1) {
      return filter(asFilter(nodes.getFirst()));
    }
    ObjectNode filter = object();
    filter.putArray("any").addAll(Lists.transform(nodes, Nodes::asFilter));
    return filter(filter);
  }

  static ObjectNode best(List<ObjectNode> branches, double shareOfOthers) {
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    ObjectNode node = object().put("others", shareOfOthers);
    node.putArray("best").addAll(branches);
    return node;
  }

  static ObjectNode weighted(ObjectNode node, double weight) {
    return weight == 1 ? node : node.put(WEIGHT, weight * node.path(WEIGHT).asDouble(1));
  }

  static JsonNode asFilter(ObjectNode node) {
    return node.has("filter") ? node.get("filter") : object().set("query", node);
  }

  /** The branches of a {@code bool} query. */
  static final class Bool {
    final List<ObjectNode> must = new ArrayList<>();
    final List<ObjectNode> should = new ArrayList<>();
    final List<ObjectNode> mustNot = new ArrayList<>();

    /** With nothing else that a match needs, it needs one optional branch. */
    ObjectNode build(Optional<Input> minimumShouldMatch) {
      if (must.isEmpty() && should.isEmpty()) {
        return mustNot.isEmpty() ? all() : object().set("none", array(mustNot));
      }
      int asked = minimumShouldMatch.map(at -> MinimumShouldMatch.of(at, should.size())).orElse(0);
      int least = Math.max(asked, must.isEmpty() ? 1 : 0);
      if (must.size() + should.size() == 1 && mustNot.isEmpty() && least == should.size()) {
        return (must.isEmpty() ? should : must).getFirst();
      }
      ObjectNode node = object().put("at_least", least);
      return node.set("all", array(must)).set("any", array(should)).set("none", array(mustNot));
    }

    private static ArrayNode array(List<ObjectNode> nodes) {
      return Json.MAPPER.createArrayNode().addAll(nodes);
    }
  }
}
