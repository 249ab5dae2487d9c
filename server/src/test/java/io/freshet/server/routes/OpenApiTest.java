package io.freshet.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.CollectionId;
import io.freshet.control.Role;
import io.freshet.server.http.Route;
import io.freshet.server.security.Permission;
import io.freshet.server.warm.Warming;
import io.freshet.simulation.World;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The testbed checks each reply against the same file. */
class OpenApiTest {
  private final JsonNode file =
      new YAMLMapper().readTree(Api.class.getResourceAsStream("openapi.yaml"));

  @Test
  void describesExactlyTheServedRoutesWithTheirRolesAndParameters() {
    Backend unused =
        new Backend(
            CollectionId.DEFAULT,
            new World(1).node("a").environment(),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    List<String> served =
        Api.routes(
                new Backends(unused),
                new Warming(unused, null),
                null,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                EnumSet.allOf(Role.class))
            .stream()
            // The file describes these once, at their plain paths.
            .filter(route -> !route.path().startsWith("/v1/collections/{collection}/"))
            // OpenSearch's own description holds for these.
            .filter(route -> !route.path().startsWith("/es"))
            .map(OpenApiTest::describe)
            .toList();
    List<String> described = new ArrayList<>();
    file.get("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry(
                (method, operation) -> described.add(describe(method, path, operation))));
    assertThat(described).containsExactlyInAnyOrderElementsOf(served);
  }

  @Test
  void everyReferenceResolves() {
    assertThat(file.findValuesAsString("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> file.at(reference.substring(1)).isMissingNode());
  }

  private static String describe(Route route) {
    return describe(
        route.method().name(),
        route.path(),
        route.permissions().stream().map(Permission::label),
        route.parameters().stream());
  }

  private String describe(String method, String path, JsonNode operation) {
    Stream<String> parameters =
        operation
            .path("parameters")
            .valueStream()
            .map(parameter ->
                parameter.has("$ref")
                    ? file.at(parameter.get("$ref").asString().substring(1))
                    : parameter)
            .filter(parameter -> parameter.get("in").asString().equals("query"))
            .map(parameter -> parameter.get("name").asString());
    return describe(
        method, path, operation.path("x-roles").valueStream().map(JsonNode::asString), parameters);
  }

  private static String describe(
      String method, String path, Stream<String> roles, Stream<String> parameters) {
    return method.toUpperCase(Locale.ROOT)
        + " "
        + path
        + " for "
        + roles.sorted().toList()
        + " taking "
        + parameters.sorted().toList();
  }
}
