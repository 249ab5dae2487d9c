package io.freshet.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.freshet.cli.CommandException;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Blocking requests to the nodes of one cluster. It never resends. */
public final class Http implements AutoCloseable {
  private static final long SHUN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int CONNECTIONS_TO_EACH_NODE = 512;

  /**
   * @param status 0 if no answer came; the body then says why
   */
  public record Reply(int status, byte[] body) {
    public boolean isOk() {
      return status == 200;
    }

    /** Whether the same request may succeed later. */
    public boolean isPassingFailure() {
      return status == 0 || status == 429 || status >= 500;
    }

    public JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    /** The body, or a failure that names what was being done. */
    public JsonNode require(String purpose) {
      if (!isOk()) {
        throw new CommandException("could not " + purpose + ": " + this);
      }
      return json();
    }

    @Override
    public String toString() {
      return (status == 0 ? "no answer: " : "HTTP " + status + " ")
          + Ascii.truncate(new String(body, UTF_8).strip(), 400, "...");
    }
  }

  private final Vertx vertx =
      Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
  private final Context context = vertx.getOrCreateContext();
  private final HttpClient client;
  private final List<String> urls;
  private final @Nullable String key;
  private final Duration timeout;
  private final AtomicIntegerArray waiting;
  private final AtomicLongArray shunnedUntil;
  private final AtomicInteger turn = new AtomicInteger();

  /**
   * @param authority a PEM file of the certificates to trust, in place of the system's
   */
  public Http(List<String> urls, @Nullable Path authority, @Nullable String key, Duration timeout) {
    HttpClientOptions options = new HttpClientOptions().setMaxChunkSize(1 << 20);
    if (authority != null) {
      options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
    }
    client =
        vertx
            .httpClientBuilder()
            .with(options)
            .with(new PoolOptions().setHttp1MaxSize(CONNECTIONS_TO_EACH_NODE))
            // A broken connection fails its request, which is report enough.
            .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
            .build();
    this.urls = List.copyOf(urls);
    this.key = key;
    this.timeout = timeout;
    waiting = new AtomicIntegerArray(urls.size());
    shunnedUntil =
        new AtomicLongArray(LongStream.generate(System::nanoTime).limit(urls.size()).toArray());
  }

  public Http(List<String> urls, Duration timeout) {
    this(urls, null, null, timeout);
  }

  public int nodes() {
    return urls.size();
  }

  String host(int node) {
    return URI.create(urls.get(node)).getHost();
  }

  /** The node with the fewest open requests, as a load balancer would choose. */
  public int pick() {
    long now = System.nanoTime();
    int first = Math.floorMod(turn.getAndIncrement(), nodes());
    int best = first;
    int fewest = Integer.MAX_VALUE;
    for (int i = 0; i < nodes(); i++) {
      int node = (first + i) % nodes();
      if (now - shunnedUntil.get(node) >= 0 && waiting.get(node) < fewest) {
        best = node;
        fewest = waiting.get(node);
      }
    }
    return best;
  }

  public Reply get(int node, String path) {
    return call(node, "GET", path, new byte[0]);
  }

  public Reply post(int node, String path, JsonNode body) {
    return call(node, "POST", path, JsonMapper.shared().writeValueAsBytes(body));
  }

  public Reply call(int node, String method, String path, byte[] body) {
    return callWith(key, node, method, path, body);
  }

  /** A call with another key than the usual one, or with none. */
  public Reply callWith(@Nullable String key, int node, String method, String path, byte[] body) {
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.valueOf(method))
            .setAbsoluteURI(urls.get(node) + path)
            .setConnectTimeout(timeout.toMillis())
            .setIdleTimeout(timeout.toMillis())
            .putHeader("Content-Type", "application/json");
    if (key != null) {
      options.putHeader("Authorization", "Bearer " + key);
    }
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    waiting.incrementAndGet(node);
    context.runOnContext(_ -> send(options, body, reply));
    Reply answer = reply.join();
    waiting.decrementAndGet(node);
    if (answer.status() == 0) {
      shunnedUntil.set(node, System.nanoTime() + SHUN_NANOS);
    }
    return answer;
  }

  private void send(RequestOptions options, byte[] body, CompletableFuture<Reply> reply) {
    client
        .request(options)
        .compose(request -> request.send(Buffer.buffer(body)))
        .compose(head -> head.body().map(bytes -> new Reply(head.statusCode(), bytes.getBytes())))
        .otherwise(failure -> new Reply(0, failure.toString().getBytes(UTF_8)))
        .onSuccess(reply::complete);
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
