package io.freshet.server.http;

import io.vertx.core.http.HttpServerRequest;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * What names and times one request.
 *
 * @param id 32 hex digits: the trace id of its {@code traceparent}, or else random ones
 */
public record Trace(String id, long beganNanos) {
  /** W3C Trace Context. A later version may add parts, and a header that breaks it is ignored. */
  private static final Pattern TRACEPARENT =
      Pattern.compile(
          "(?!ff|00.{53}-)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(-.*)?");

  private static final int ID_START = 3;
  private static final int ID_DIGITS = 32;

  /** Begins now. */
  static Trace of(HttpServerRequest request) {
    String parent = request.getHeader("traceparent");
    if (parent != null && TRACEPARENT.matcher(parent).matches()) {
      return new Trace(parent.substring(ID_START, ID_START + ID_DIGITS), System.nanoTime());
    }
    byte[] random = new byte[ID_DIGITS / 2];
    ThreadLocalRandom.current().nextBytes(random);
    return new Trace(HexFormat.of().formatHex(random), System.nanoTime());
  }

  public long microsSoFar() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - beganNanos);
  }

  /** Adds both to the headers of the reply that is about to be sent. */
  void sign(HttpServerRequest request) {
    if (!request.response().closed()) {
      request
          .response()
          .putHeader("X-Request-Id", id)
          .putHeader("Server-Timing", "total;dur=" + microsSoFar() / 1000.0);
    }
  }
}
