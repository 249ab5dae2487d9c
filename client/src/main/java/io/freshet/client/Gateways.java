package io.freshet.client;

import io.freshet.client.rotation.Answer;
import io.freshet.client.rotation.Rotation;
import io.freshet.client.rotation.Urgency;
import io.freshet.client.rotation.Verdict;
import java.io.ByteArrayOutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Speaks HTTP for the {@link Rotation}, and repeats a request for as long as the cluster asks. */
final class Gateways implements AutoCloseable {
  /** One attempt's reply, or why there was none. */
  private record Exchange(
      URI url, @Nullable HttpResponse<byte[]> response, @Nullable Throwable failure)
      implements Answer {
    @Override
    public Verdict verdict() {
      if (response != null) {
        return Verdict.ofStatus(response.statusCode(), isLineByLine(response));
      }
      return failure instanceof ConnectException || failure instanceof HttpConnectTimeoutException
          ? Verdict.NOT_SENT
          : Verdict.NO_ANSWER;
    }

    @Override
    public String busyPercent() {
      return response == null ? "" : response.headers().firstValue(BUSY_HEADER).orElse("");
    }

    HttpResponse<byte[]> require() {
      if (response == null) {
        throw unreachable(url, Objects.requireNonNull(failure));
      }
      return response;
    }
  }

  private final HttpClient http;
  private final List<URI> urls;
  private final @Nullable String apiKey;
  private final Duration timeout;
  private final Duration patience;
  private final Rotation rotation;
  private final @Nullable String collection;

  Gateways(
      HttpClient http,
      List<URI> urls,
      @Nullable String apiKey,
      Duration timeout,
      Duration patience,
      LongSupplier clock) {
    this.collection = null;
    this.http = http;
    this.urls = urls;
    this.apiKey = apiKey;
    this.timeout = timeout;
    this.patience = patience;
    rotation =
        new Rotation(
            urls.size(),
            clock,
            (gateway, path) ->
                exchange(gateway, path, HttpRequest.newBuilder(), Rotation.CHECK_TIMEOUT));
  }

  private Gateways(Gateways shared, @Nullable String collection) {
    http = shared.http;
    urls = shared.urls;
    apiKey = shared.apiKey;
    timeout = shared.timeout;
    patience = shared.patience;
    rotation = shared.rotation;
    this.collection = collection;
  }

  /**
   * The same connections, for another collection. Plain paths reach {@code default} in every
   * release.
   */
  Gateways in(String name) {
    return new Gateways(this, name.equals("default") ? null : name);
  }

  Patience newPatience() {
    return new Patience(patience);
  }

  /** The body of a successful reply. */
  byte[] call(Request request) {
    return callAt(null, request);
  }

  /** The request acts only at that revision, if one is given. */
  byte[] callAt(@Nullable String revision, Request request) {
    return call(request, request.repeatable() ? Urgency.PATIENT : Urgency.ONCE, revision);
  }

  byte[] call(Request request, Urgency urgency) {
    return call(request, urgency, null);
  }

  private byte[] call(Request request, Urgency urgency, @Nullable String revision) {
    Patience retries = newPatience();
    while (true) {
      try {
        HttpResponse<byte[]> response = attempt(request, urgency, revision).answer().require();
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

  List<WriteResult> write(Request request, Urgency urgency, List<byte[]> lines) {
    return write(request, urgency, lines, newPatience());
  }

  /**
   * Sends lines to {@code /v1/changes}, and again those that ask for it, in their order.
   *
   * @param retries is renewed whenever a line gets its final answer
   */
  List<WriteResult> write(Request request, Urgency urgency, List<byte[]> lines, Patience retries) {
    WriteResult[] results = new WriteResult[lines.size()];
    int[] open = IntStream.range(0, lines.size()).toArray();
    while (open.length > 0) {
      List<WriteResult> answers =
          attemptWrite(request, urgency, IntStream.of(open).mapToObj(lines::get).toList());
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
        retries.renewFrom(System.nanoTime());
      }
      if (open.length > 0 && !retries.waitForNextAttempt()) {
        break;
      }
    }
    return List.of(results);
  }

  private List<WriteResult> attemptWrite(Request request, Urgency urgency, List<byte[]> lines) {
    ByteArrayOutputStream body =
        new ByteArrayOutputStream(lines.stream().mapToInt(line -> line.length + 1).sum());
    for (byte[] line : lines) {
      body.writeBytes(line);
      body.write('\n');
    }
    try {
      Rotation.Result<Exchange> sent = attempt(request.withBody(body.toByteArray()), urgency, null);
      HttpResponse<byte[]> response = sent.answer().require();
      if (!isLineByLine(response)) {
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
      return sent.attempts() == 1 ? answers : answers.stream().map(Gateways::inDoubt).toList();
    } catch (FreshetException e) {
      if (!e.isRetryable()) {
        throw e;
      }
      return Collections.nCopies(
          lines.size(),
          new WriteResult(WriteResult.Outcome.UNAVAILABLE, null, null, null, e.getMessage()));
    }
  }

  /** What one gateway has not applied, another may have. */
  private static WriteResult inDoubt(WriteResult result) {
    return result.outcome() == WriteResult.Outcome.THROTTLED
        ? new WriteResult(WriteResult.Outcome.UNAVAILABLE, null, null, null, result.reason())
        : result;
  }

  private static boolean isLineByLine(HttpResponse<?> response) {
    return response.headers().firstValue("Content-Type").orElse("").equals("application/x-ndjson");
  }

  private Rotation.Result<Exchange> attempt(
      Request request, Urgency urgency, @Nullable String revision) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder()
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
    if (revision != null) {
      builder.header("If-Match", revision);
    }
    if (apiKey != null) {
      builder.header("Authorization", "Bearer " + apiKey);
    }
    try {
      return rotation.send(
          urgency, gateway -> exchange(gateway, request.targetIn(collection), builder, timeout));
    } catch (InterruptedException e) {
      throw FreshetException.interrupted();
    }
  }

  private CompletableFuture<Exchange> exchange(
      int gateway, String target, HttpRequest.Builder request, Duration limit) {
    URI url = urls.get(gateway);
    CompletableFuture<HttpResponse<byte[]>> sent =
        http.sendAsync(
            request.uri(URI.create(url + target)).build(), HttpResponse.BodyHandlers.ofByteArray());
    // The JDK's own timeout ends at the headers, and a node may freeze in the body.
    CompletableFuture<Exchange> ended =
        sent.copy()
            .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
            .handle((response, failure) ->
                new Exchange(
                    url,
                    response,
                    switch (failure) {
                      case null -> null;
                      case TimeoutException _ ->
                          new HttpTimeoutException("no answer within " + limit.toSeconds() + " s");
                      case CompletionException wrapped -> wrapped.getCause();
                      default -> failure;
                    }));
    var _ = ended.whenComplete((_, _) -> sent.cancel(true));
    return ended;
  }

  private static FreshetException unreachable(URI url, Throwable failure) {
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
      JsonNode reply = Wire.REPLIES.readTree(response.body());
      JsonNode error = reply.required("error");
      return new FreshetException(
          error.required("code").asString(),
          error.required("message").asString(),
          error.required("retry").asBoolean(),
          reply);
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
