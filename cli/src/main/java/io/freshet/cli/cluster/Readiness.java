package io.freshet.cli.cluster;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;

/** Asks a node whether it serves. */
final class Readiness implements AutoCloseable {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Why the node does not serve yet, or nothing if it does. */
  Optional<String> obstacle(String url) {
    HttpRequest search =
        HttpRequest.newBuilder(URI.create(url + "/v1/search"))
            .timeout(Duration.ofSeconds(3))
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString("{\"limit\":1}"))
            .build();
    return http.sendAsync(search, BodyHandlers.ofString())
        .thenApply(Readiness::refusal)
        .exceptionally(_ -> Optional.of("it does not answer"))
        .join();
  }

  private static Optional<String> refusal(HttpResponse<String> reply) {
    return reply.statusCode() == 200 ? Optional.empty() : Optional.of(reply.body());
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
