package io.freshet.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Sends requests to the nodes in turn, and retries. This is the client's only layer of retries. */
final class Gateways implements AutoCloseable {
  /** How long a node that failed is passed over, while there are others. */
  private static final Duration SHUN_TIME = Duration.ofSeconds(10);

  private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient http;
  private final List<URI> urls;
  private final @Nullable String apiKey;
  private final Duration timeout;
  private final Duration patience;
  private final AtomicInteger turn = new AtomicInteger();
  private final Map<URI, Long> failedAt = new ConcurrentHashMap<>();

  Gateways(
      HttpClient http,
      List<URI> urls,
      @Nullable String apiKey,
      Duration timeout,
      Duration patience) {
    this.http = http;
    this.urls = urls;
    this.apiKey = apiKey;
    this.timeout = timeout;
    this.patience = patience;
  }

  Patience newPatience() {
    return new Patience(patience);
  }

  /** The body of a successful reply. */
  byte[] call(Request request) {
    Patience retries = newPatience();
    while (true) {
      try {
        HttpResponse<byte[]> response = attempt(request);
        if (response.statusCode() == 200) {
          return response.body();
        }
        throw error(response);
      } catch (FreshetException e) {
        if (!request.repeatable() || !e.isRetryable() || !retries.waitForNextAttempt()) {
          throw e;
        }
      }
    }
  }

  /** Sends lines to {@code /v1/changes}, and again those that ask for it, in their order. */
  List<WriteResult> write(Request request, List<byte[]> lines) {
    WriteResult[] results = new WriteResult[lines.size()];
    int[] open = IntStream.range(0, lines.size()).toArray();
    Patience retries = newPatience();
    while (open.length > 0) {
      List<WriteResult> answers =
          attemptWrite(request, IntStream.of(open).mapToObj(lines::get).toList());
      for (int i = 0; i < open.length; i++) {
        // "Not applied" must not hide that an earlier attempt may have been.
        WriteResult earlier = results[open[i]];
        if (earlier == null || answers.get(i).outcome() != WriteResult.Outcome.THROTTLED) {
          results[open[i]] = answers.get(i);
        }
      }
      int before = open.length;
      open = IntStream.of(open).filter(line -> results[line].outcome().asksForResend()).toArray();
      if (open.length < before) {
        retries = newPatience();
      }
      if (open.length > 0 && !retries.waitForNextAttempt()) {
        break;
      }
    }
    return List.of(results);
  }

  private List<WriteResult> attemptWrite(Request request, List<byte[]> lines) {
    ByteArrayOutputStream body =
        new ByteArrayOutputStream(lines.stream().mapToInt(line -> line.length + 1).sum());
    for (byte[] line : lines) {
      body.writeBytes(line);
      body.write('\n');
    }
    try {
      HttpResponse<byte[]> response = attempt(request.withBody(body.toByteArray()).safeToRepeat());
      if (!response
          .headers()
          .firstValue("Content-Type")
          .orElse("")
          .equals("application/x-ndjson")) {
        throw error(response);
      }
      List<WriteResult> answers =
          Wire.REPLIES
              .readerFor(WriteResult.class)
              .<WriteResult>readValues(response.body())
              .readAll();
      if (answers.size() != lines.size()) {
        throw new FreshetException(
            "invalid",
            lines.size()
                + " lines got "
                + answers.size()
                + " answers; each must be one line that is not blank",
            false);
      }
      return answers;
    } catch (FreshetException e) {
      if (!e.isRetryable()) {
        throw e;
      }
      return Collections.nCopies(
          lines.size(),
          new WriteResult(WriteResult.Outcome.UNAVAILABLE, null, null, null, e.getMessage()));
    }
  }

  private HttpResponse<byte[]> attempt(Request request) {
    URI url = nextUrl();
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(url + request.target()))
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
    if (apiKey != null) {
      builder.header("Authorization", "Bearer " + apiKey);
    }
    try {
      HttpResponse<byte[]> response = exchange(url, builder.build(), request.repeatable());
      if (response.statusCode() == 503) {
        failedAt.put(url, System.nanoTime());
      }
      return response;
    } catch (IOException e) {
      failedAt.put(url, System.nanoTime());
      throw unreachable(url, e);
    } catch (InterruptedException e) {
      throw FreshetException.interrupted();
    }
  }

  /**
   * A slow answer may be a long wait that was asked for, or a frozen node. Its liveness tells them
   * apart long before the timeout would.
   */
  private HttpResponse<byte[]> exchange(URI url, HttpRequest request, boolean repeatable)
      throws IOException, InterruptedException {
    Future<HttpResponse<byte[]>> answer =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    long deadline = System.nanoTime() + timeout.toNanos();
    try {
      while (System.nanoTime() - deadline < 0) {
        try {
          return answer.get(PROBE_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException slow) {
          if (repeatable && urls.size() > 1) {
            http.send(
                HttpRequest.newBuilder(URI.create(url + "/health/live"))
                    .timeout(PROBE_TIMEOUT)
                    .build(),
                HttpResponse.BodyHandlers.discarding());
          }
        }
      }
      throw new HttpTimeoutException("no answer within " + timeout.toSeconds() + " s");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      answer.cancel(true);
    }
  }

  private URI nextUrl() {
    long now = System.nanoTime();
    failedAt.values().removeIf(at -> now - at > SHUN_TIME.toNanos());
    List<URI> sound = urls.stream().filter(url -> !failedAt.containsKey(url)).toList();
    List<URI> choices = sound.isEmpty() ? urls : sound;
    return choices.get(Math.floorMod(turn.getAndIncrement(), choices.size()));
  }

  private static FreshetException unreachable(URI url, IOException failure) {
    if (Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(CertificateException.class::isInstance)) {
      return new FreshetException(
          "untrusted",
          "the certificate of "
              + url
              + " is not trusted, or not for that host ("
              + failure.getMessage()
              + ")",
          false);
    }
    String why = Objects.requireNonNullElse(failure.getMessage(), "no connection");
    // A node with credentials hangs up on plain HTTP.
    boolean hungUp =
        failure.getCause() != null
            && !(failure instanceof ConnectException || failure instanceof HttpTimeoutException);
    String hint =
        hungUp && url.getScheme().equals("http") ? "; if it has credentials, use https://" : "";
    return new FreshetException("unreachable", "cannot reach " + url + ": " + why + hint, true);
  }

  private static FreshetException error(HttpResponse<byte[]> response) {
    try {
      JsonNode error = Wire.REPLIES.readTree(response.body()).required("error");
      return new FreshetException(
          error.required("code").asString(),
          error.required("message").asString(),
          error.required("retry").asBoolean());
    } catch (JacksonException | IllegalArgumentException e) {
      // A proxy's answer, or another server's.
      int status = response.statusCode();
      return new FreshetException(
          "unreachable",
          response.uri().resolve("/") + " answered " + status + ", but not as Freshet does",
          status == 429 || status >= 502);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
