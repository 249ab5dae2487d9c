package io.freshet.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.freshet.cli.CommandException;
import io.freshet.client.Request;
import io.freshet.client.rotation.Answer;
import io.freshet.client.rotation.Rotation;
import io.freshet.client.rotation.Urgency;
import io.freshet.client.rotation.Verdict;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Blocking requests to the nodes of one cluster. One that names its node is sent once. One for
 * {@link #ANY} must be safe to repeat, and gets past a failed node just as the Java client's do.
 */
public final class Http implements AutoCloseable {
  /** In place of a node's number: the rotation chooses. */
  public static final int ANY = -1;

  private static final byte[] ERROR_START = "{\"error\"".getBytes(UTF_8);
  private static final int CONNECTIONS_TO_EACH_NODE = 512;
  private static final int CONNECTIONS_AT_FIRST = 3;
  private static final double QUERIES_A_CLIENT = 3000;
  private static final double SECONDS_A_QUERY = 0.1;

  /**
   * @param status 0 if no answer came; the body then says why
   * @param attempts how many nodes were asked
   */
  public record Reply(int status, byte[] body, int attempts, String busyPercent) implements Answer {
    public Reply(int status, byte[] body) {
      this(status, body, 1, "");
    }

    @Override
    public Verdict verdict() {
      return status == 0 ? Verdict.NO_ANSWER : Verdict.ofStatus(status, !isError());
    }

    /** The status and the error's code, such as {@code 429_throttled}. */
    public String cause() {
      if (status == 0) {
        return "no_answer";
      }
      return isError() ? status + "_" + json().at("/error/code").asString("") : "" + status;
    }

    private boolean isError() {
      return body.length >= ERROR_START.length
          && Arrays.equals(body, 0, ERROR_START.length, ERROR_START, 0, ERROR_START.length);
    }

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
  private final Rotation rotation;
  private final @Nullable Path authority;
  private volatile @Nullable String collection;
  private final List<Http> viewers = new CopyOnWriteArrayList<>();

  /**
   * @param authority a PEM file of the certificates to trust, in place of the system's
   */
  public Http(List<String> urls, @Nullable Path authority, @Nullable String key, Duration timeout) {
    this(urls, authority, key, timeout, CONNECTIONS_TO_EACH_NODE);
  }

  private Http(
      List<String> urls,
      @Nullable Path authority,
      @Nullable String key,
      Duration timeout,
      int toEachNode) {
    HttpClientOptions options = new HttpClientOptions().setMaxChunkSize(1 << 20);
    if (OpenSSLEngineOptions.isAvailable()) {
      options.setSslEngineOptions(new OpenSSLEngineOptions());
    }
    if (authority != null) {
      options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
    }
    client =
        vertx
            .httpClientBuilder()
            .with(options)
            .with(new PoolOptions().setHttp1MaxSize(toEachNode))
            // A broken connection fails its request, which is report enough.
            .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
            .build();
    this.urls = List.copyOf(urls);
    this.authority = authority;
    this.key = key;
    this.timeout = timeout;
    rotation = new Rotation(urls.size(), this::checkHealth);
  }

  public Http(List<String> urls, Duration timeout) {
    this(urls, null, null, timeout);
  }

  /**
   * A client for viewers' queries, with its own thread, connections and rotation. Viewers and
   * sources are different programs, so a flood of queries must not hold up writes inside the load.
   */
  public Http forViewers() {
    if (viewers.isEmpty()) {
      spreadViewers(1);
    }
    return viewers.get(ThreadLocalRandom.current().nextInt(viewers.size()));
  }

  /** Another client with a thread of its own, which the caller closes. */
  Http another(int connectionsToEachNode) {
    return new Http(urls, authority, key, timeout, connectionsToEachNode);
  }

  /** Sends it once, past the rotation, and does not wait. */
  CompletableFuture<Reply> postSoon(int node, String path, byte[] body) {
    return send(key, node, "POST", path, body, timeout);
  }

  /** From now on, viewers share at least so many clients. */
  synchronized void spreadViewers(int clients) {
    while (viewers.size() < clients) {
      viewers.add(new Http(urls, authority, key, timeout));
    }
  }

  /**
   * Opens a few connections to each node, for this client and the viewers', as programs that have
   * been running would have. It asks only for liveness, and waits little for a node that is away.
   */
  public void openConnections() {
    openConnections(0);
  }

  /** The same, with threads and connections for viewers who make so many queries a second. */
  public void openConnections(double queries) {
    spreadViewers(queries > QUERIES_A_CLIENT ? 2 : 1);
    int forEach =
        (int) Math.min(Viewers.OPEN_QUERIES, queries * SECONDS_A_QUERY) / viewers.size() / nodes();
    List<CompletableFuture<Reply>> replies = new ArrayList<>(connect(CONNECTIONS_AT_FIRST));
    viewers.forEach(client -> replies.addAll(client.connect(CONNECTIONS_AT_FIRST + forEach)));
    replies.forEach(CompletableFuture::join);
  }

  private List<CompletableFuture<Reply>> connect(int toEachNode) {
    return IntStream.range(0, toEachNode * nodes())
        .mapToObj(i -> checkHealth(i % nodes(), "/health/live"))
        .toList();
  }

  private CompletableFuture<Reply> checkHealth(int node, String path) {
    return send(null, node, "GET", path, new byte[0], Rotation.CHECK_TIMEOUT);
  }

  /** From now on, the paths of items and configurations reach this collection. */
  public Http aimedAt(@Nullable String name) {
    collection = name;
    return this;
  }

  public int nodes() {
    return urls.size();
  }

  String host(int node) {
    return URI.create(urls.get(node)).getHost();
  }

  /** The least busy of the nodes that are ready, as a load balancer would choose. */
  public int pick() {
    return rotation.pick();
  }

  public Reply get(int node, String path) {
    return call(node, "GET", path, new byte[0]);
  }

  public Reply post(int node, String path, JsonNode body) {
    return call(node, "POST", path, JsonMapper.shared().writeValueAsBytes(body));
  }

  public Reply call(int node, String method, String path, byte[] body) {
    return call(node, Urgency.PATIENT, method, path, body);
  }

  /**
   * @param urgency counts only for {@link #ANY}
   */
  public Reply call(int node, Urgency urgency, String method, String path, byte[] body) {
    if (node != ANY) {
      return callWith(key, node, method, path, body);
    }
    try {
      Rotation.Result<Reply> sent =
          rotation.send(urgency, chosen -> send(key, chosen, method, path, body, timeout));
      return new Reply(sent.answer().status(), sent.answer().body(), sent.attempts(), "");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted while waiting for " + path, e);
    }
  }

  /** A call with another key than the usual one, or with none. */
  public Reply callWith(@Nullable String key, int node, String method, String path, byte[] body) {
    return rotation.watch(node, send(key, node, method, path, body, timeout)).join();
  }

  private CompletableFuture<Reply> send(
      @Nullable String key, int node, String method, String path, byte[] body, Duration limit) {
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.valueOf(method))
            .setAbsoluteURI(
                urls.get(node)
                    + (collection == null
                        ? path
                        : new Request(method, path, body, true).targetIn(collection)))
            .setConnectTimeout(limit.toMillis())
            .setIdleTimeout(limit.toMillis())
            .putHeader("Content-Type", "application/json");
    if (key != null) {
      options.putHeader("Authorization", "Bearer " + key);
    }
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Buffer copied = Buffer.buffer(body);
    context.runOnContext(_ -> send(options, copied, reply));
    return reply;
  }

  private void send(RequestOptions options, Buffer body, CompletableFuture<Reply> reply) {
    client
        .request(options)
        .compose(request -> {
          if (reply.isCancelled()) {
            request.exceptionHandler(_ -> {}).reset();
            return Future.failedFuture("cancelled");
          }
          var _ =
              reply.whenComplete((_, cancelled) -> {
                if (cancelled != null) {
                  context.runOnContext(_ -> request.reset());
                }
              });
          return request.send(body);
        })
        .compose(head ->
            head.body()
                .map(bytes ->
                    new Reply(
                        head.statusCode(),
                        bytes.getBytes(),
                        1,
                        Strings.nullToEmpty(head.getHeader(Answer.BUSY_HEADER)))))
        .otherwise(failure -> new Reply(0, failure.toString().getBytes(UTF_8)))
        .onSuccess(reply::complete);
  }

  @Override
  public synchronized void close() {
    viewers.forEach(Http::close);
    vertx.close().await();
  }
}
