package io.freshet.server.routes.opensearch;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.server.http.Call;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Moves the parameters of a URL into the body, where OpenSearch also takes most of them. */
final class Parameters {
  /** These change no answer here, since every replica gives the same one, whole or not at all. */
  static final List<String> IDLE =
      List.of(
          "preference",
          "request_cache",
          "search_type",
          "allow_partial_search_results",
          "ccs_minimize_roundtrips",
          "batched_reduce_size",
          "pre_filter_shard_size",
          "max_concurrent_shard_requests",
          "max_concurrent_searches",
          "expand_wildcards",
          "allow_no_indices",
          "ignore_throttled",
          "realtime",
          "pretty",
          "human",
          "error_trace");

  static final List<String> OF_ALL =
      List.of("filter_path", "ignore_unavailable", "wait_for", "max_lag_ms");
  static final List<String> OF_SOURCE = List.of("_source", "_source_includes", "_source_excludes");
  static final List<String> OF_QUERY =
      List.of("q", "df", "default_operator", "lenient", "analyze_wildcard");
  static final List<String> OF_STYLE = List.of("typed_keys", "rest_total_hits_as_int");
  static final List<String> OF_PAGE =
      List.of("from", "size", "track_total_hits", "track_scores", "timeout", "sort");

  private static final Splitter COMMAS = Splitter.on(',').omitEmptyStrings();

  private Parameters() {}

  static ObjectNode objectOf(byte[] body) {
    JsonNode json = Json.readTree(body);
    if (!json.isObject() && !json.isMissingNode()) {
      throw new InvalidInputException("expected a JSON object");
    }
    return json instanceof ObjectNode object ? object : Json.MAPPER.createObjectNode();
  }

  /** A parameter without a value is true. */
  static boolean flag(Call call, String name) {
    return "".equals(call.parameter(name)) || call.flag(name);
  }

  static ObjectNode addTo(ObjectNode body, Call call) {
    for (String name : OF_PAGE) {
      String value = call.parameter(name);
      if (value != null) {
        body.set(name, name.equals("sort") ? sort(value) : body.stringNode(value));
      }
    }
    if (call.parameter("q") != null) {
      ObjectNode query = body.putObject("query").putObject("query_string");
      for (String name : OF_QUERY) {
        query.put(
            name.equals("q") ? "query" : name.equals("df") ? "default_field" : name,
            call.parameter(name));
      }
      query.removeNulls();
    }
    addSource(body, call);
    return body;
  }

  private static ArrayNode sort(String keys) {
    ArrayNode sort = Json.MAPPER.createArrayNode();
    for (String key : COMMAS.split(keys)) {
      int colon = key.lastIndexOf(':');
      if (colon < 0) {
        sort.add(key);
      } else {
        sort.addObject().put(key.substring(0, colon), key.substring(colon + 1));
      }
    }
    return sort;
  }

  private static void addSource(ObjectNode body, Call call) {
    if (OF_SOURCE.stream().allMatch(name -> call.parameter(name) == null)) {
      return;
    }
    String source = requireNonNullElse(call.parameter("_source"), "true");
    if (source.equals("false")) {
      body.put("_source", false);
      return;
    }
    ObjectNode filter = body.putObject("_source");
    COMMAS
        .split(
            requireNonNullElse(
                call.parameter("_source_includes"), source.equals("true") ? "" : source))
        .forEach(filter.putArray("includes")::add);
    COMMAS
        .split(requireNonNullElse(call.parameter("_source_excludes"), ""))
        .forEach(filter.putArray("excludes")::add);
  }
}
