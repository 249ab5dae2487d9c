package io.freshet.search.query.request;

import com.google.common.collect.Lists;
import io.freshet.model.Fence;
import io.freshet.model.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checked searches that are answered at one cut.
 *
 * @param waitFor all that any of them waits for
 */
public record SearchGroup(List<SearchRequest> members, Fence waitFor, Duration timeout) {
  public static final String SEARCHES = "searches";

  private static final List<String> KEYS =
      List.of(SEARCHES, "wait_for", "timeout_ms", "max_lag_ms");

  /** The bodies of the searches, not yet checked. */
  public static List<JsonNode> bodies(JsonNode body) {
    return Lists.transform(inputs(body), Input::json);
  }

  /**
   * @param reader reads one search
   */
  public static SearchGroup parse(JsonNode body, Function<JsonNode, SearchRequest> reader) {
    List<SearchRequest> members =
        inputs(body).stream().map(at -> at.placed(() -> reader.apply(at.json()))).toList();
    ObjectNode settings = Json.MAPPER.createObjectNode().setAll((ObjectNode) body);
    SearchRequest shared = reader.apply(settings.without(SEARCHES));
    Fence awaited =
        members.stream().map(SearchRequest::waitFor).reduce(shared.waitFor(), Fence::merge);
    List<Duration> timeouts = new ArrayList<>(Lists.transform(members, SearchRequest::timeout));
    if (members.isEmpty() || body.hasNonNull("wait_for")) {
      timeouts.add(shared.timeout());
    }
    return new SearchGroup(
        members,
        awaited,
        body.hasNonNull("timeout_ms") ? shared.timeout() : Collections.max(timeouts));
  }

  private static List<Input> inputs(JsonNode body) {
    Input searches = new Input(body, "").withKeys(KEYS).required(SEARCHES);
    if (!searches.json().isArray()) {
      throw searches.refuse("expected an array of searches");
    }
    return searches.elements(Limits.SEARCHES_AT_ONE_CUT);
  }
}
