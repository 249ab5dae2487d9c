package io.freshet.server.http;

import io.freshet.runtime.ThreadPriority;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.server.security.NodeCredentials;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.handler.codec.TooLongFrameException;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP port, with one event loop for every four cores, and as many for crowds. */
public final class HttpListener implements AutoCloseable {
  public static final int MAX_CONNECTIONS = 10_000;

  private static final Duration IDLE_TIME = Duration.ofMinutes(2);
  private static final Duration STOP_TIME = Duration.ofSeconds(5);
  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);

  private final int eventLoops = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
  private final Vertx vertx;
  private final Dispatcher dispatcher;
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
  private final Connections connections;
  private volatile @Nullable ThreadPriority priority;
  private volatile boolean hasTls;

  public HttpListener(List<Route> routes, Door door, MemoryBudget budget, MeterRegistry meters) {
    dispatcher = new Dispatcher(routes, door, budget, meters);
    connections =
        new Connections(
            MAX_CONNECTIONS, HeapShare.HEADS.of(budget.heapBytes()), dispatcher::expectAFlood);
    meters.gauge("freshet.http.connections", connections, Connections::count);
    meters.gauge("freshet.http.held.bytes", budget, MemoryBudget::usedBytes);
    vertx =
        Vertx.builder()
            .withTransport(new PortTransport(this::prepare))
            .with(
                new VertxOptions()
                    .setEventLoopPoolSize(2 * eventLoops)
                    .setWorkerPoolSize(1)
                    .setInternalBlockingPoolSize(1)
                    .setMaxEventLoopExecuteTime(Duration.ofSeconds(10).toNanos())
                    .setBlockedThreadCheckInterval(Duration.ofSeconds(10).toMillis())
                    .setFileSystemOptions(
                        new FileSystemOptions()
                            .setClassPathResolvingEnabled(false)
                            .setFileCachingEnabled(false)))
            .build();
  }

  /** Puts its threads ahead of the node's searches and indexing, where the system allows it. */
  public HttpListener favoured() {
    priority = ThreadPriority.EAGER;
    return this;
  }

  /** Returns once the port is open. With credentials it speaks only TLS. */
  public void listen(InetSocketAddress address, @Nullable NodeCredentials credentials) {
    hasTls = credentials != null;
    HttpServerOptions options = options(address, credentials);
    try {
      for (int i = 0; i < 2 * eventLoops; i++) {
        vertx.deployVerticle(_ -> listenOnThisEventLoop(options)).await();
      }
    } catch (Exception e) {
      throw new UnavailableException(
          "cannot serve HTTP on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + e.getMessage());
    }
  }

  /** Takes no new connections, and gives the requests under way some seconds to finish. */
  @Override
  public void close() {
    Future.join(servers.stream().map(server -> server.shutdown(STOP_TIME)).toList()).await();
    vertx.close().await();
  }

  private void prepare(ServerBootstrap port) {
    port.handler(
        connections.atThePort(hasTls, new LoopChoice(port.config().childGroup(), eventLoops)));
  }

  private Future<HttpServer> listenOnThisEventLoop(HttpServerOptions options) {
    if (priority != null) {
      var _ = priority.take();
    }
    UploadTurns turns = new UploadTurns(vertx, dispatcher.newRouter(vertx));
    return vertx
        .createHttpServer(options)
        .connectionHandler(this::opened)
        .exceptionHandler(failure -> LOG.debug("A connection failed", failure))
        .invalidRequestHandler(this::refuseMalformed)
        .requestHandler(request -> {
          connections.used(request.connection());
          turns.handle(request);
        })
        .listen()
        .onSuccess(servers::add);
  }

  private void opened(HttpConnection connection) {
    connection.exceptionHandler(failure -> LOG.debug("A connection failed", failure));
    connections.opened(connection);
  }

  private void refuseMalformed(HttpServerRequest request) {
    Refusal refusal =
        request.decoderResult().cause() instanceof TooLongFrameException
            ? new Refusal(
                ErrorCode.TOO_LARGE,
                "the URL and the headers may each have at most %d bytes, and there may be %d headers"
                    .formatted(HeadDecoder.MAX_HEAD_BYTES, HeadDecoder.MAX_HEADERS))
            : new Refusal(ErrorCode.INVALID, "the request is not well-formed HTTP");
    dispatcher.send(request, refusal.toReply().withHeaders(Map.of("Connection", "close")));
    request.connection().close();
  }

  private static HttpServerOptions options(
      InetSocketAddress address, @Nullable NodeCredentials credentials) {
    HttpServerOptions options =
        new HttpServerOptions()
            .setHost(address.getAddress().getHostAddress())
            .setPort(address.getPort())
            .setAcceptBacklog(4096)
            .setHttp2ClearTextEnabled(false)
            .setHandle100ContinueAutomatically(true)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setIdleTimeout((int) IDLE_TIME.toSeconds());
    if (credentials != null) {
      options.setSsl(true).setKeyCertOptions(KeyCertOptions.wrap(credentials.keyManagers()));
      if (OpenSSLEngineOptions.isAvailable()) {
        options.setSslEngineOptions(new OpenSSLEngineOptions());
      }
    }
    return options;
  }
}
