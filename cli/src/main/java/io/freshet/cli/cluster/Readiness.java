package io.freshet.cli.cluster;

import io.freshet.server.routes.Backend;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Asks a node whether it serves. */
final class Readiness implements AutoCloseable {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Why the node is not ready, or cannot search or reach every leader; nothing if all is well. */
  Optional<String> obstacle(String url) {
    return refusal(request(url + "/health/ready"))
        .or(() ->
            refusal(request(url + "/v1/search").POST(BodyPublishers.ofString("{\"limit\":1}"))))
        // Only an operator's command can open it, and that needs the cluster started.
        .filter(why ->
            Stream.of(Backend.CLOSED, Backend.CLOSED_BY_GAP, Backend.CLOSED_FOR_A_LOAD)
                .noneMatch(why::contains))
        .or(() -> refusal(request(url + "/v1/fence")));
  }

  /** Whether the cluster also has all its copies, and nothing else is amiss. */
  boolean isHealthy(String url) {
    return http.sendAsync(request(url + "/v1/status").build(), BodyHandlers.ofString())
        .thenApply(
            reply -> JsonMapper.shared().readTree(reply.body()).path("healthy").asBoolean(false))
        .exceptionally(_ -> false)
        .join();
  }

  private static HttpRequest.Builder request(String url) {
    return HttpRequest.newBuilder(URI.create(url))
        .timeout(Duration.ofSeconds(3))
        .header("Content-Type", "application/json");
  }

  private Optional<String> refusal(HttpRequest.Builder request) {
    return http.sendAsync(request.build(), BodyHandlers.ofString())
        .thenApply(reply ->
            reply.statusCode() == 200 ? Optional.<String>empty() : Optional.of(reply.body()))
        .exceptionally(_ -> Optional.of("it does not answer"))
        .join();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
