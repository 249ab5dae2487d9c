package io.freshet.cli.cluster;

import io.freshet.server.routes.Backend;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Asks a node whether it serves. */
final class Readiness implements AutoCloseable {
  private final HttpClient http;
  private final @Nullable String key;

  /**
   * @param secrets what {@code freshet credentials} has made, if the nodes use that
   */
  Readiness(@Nullable Path secrets) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    try {
      if (secrets != null) {
        SslContext tls =
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secrets.resolve("ca.pem").toFile())
                .build();
        builder.sslContext(((JdkSslContext) tls).context());
      }
      key = secrets == null ? null : Files.readString(secrets.resolve("admin.key")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    http = builder.build();
  }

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

  private HttpRequest.Builder request(String url) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(Duration.ofSeconds(3))
            .header("Content-Type", "application/json");
    return key == null ? request : request.header("Authorization", "Bearer " + key);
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
