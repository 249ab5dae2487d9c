package io.freshet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of the HTTP API.
 *
 * @param target the path and the query, escaped
 * @param repeatable whether it is harmless to send it twice
 */
public record Request(String method, String target, byte[] body, boolean repeatable) {
  private static final Pattern OF_CLUSTER =
      Pattern.compile(
          "/v1/(collections|keys|nodes?|copies|upgrade|recovery|openapi\\.yaml)([/?]|$)");

  /** Each {@code %s} of the path takes one of the values, escaped. */
  public static Request of(String method, String path, String... values) {
    String target = path.formatted(Stream.of(values).map(Request::escape).toArray());
    return new Request(method, target, new byte[0], !method.equals("POST"));
  }

  /** Adds a query parameter, unless its value is null. */
  public Request with(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    return new Request(
        method,
        target + (target.contains("?") ? "&" : "?") + name + "=" + escape(value.toString()),
        body,
        repeatable);
  }

  public Request withBody(byte[] bytes) {
    return new Request(method, target, bytes, repeatable);
  }

  public Request withJson(Object value) {
    return withBody(Wire.PLAIN.writeValueAsBytes(value));
  }

  public Request safeToRepeat() {
    return new Request(method, target, body, true);
  }

  /** Whether it concerns the whole cluster, or names its collection itself. */
  boolean isOfCluster() {
    return !target.startsWith("/v1/") || OF_CLUSTER.matcher(target).lookingAt();
  }

  /** The path and the query by which it reaches a collection; with null, {@code default}. */
  public String targetIn(@Nullable String collection) {
    return collection == null || isOfCluster()
        ? target
        : "/v1/collections/" + escape(collection) + target.substring("/v1".length());
  }

  private static String escape(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }
}
