package io.freshet.testbed.sources;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A small HTTP service that answers with JSON. Each request has a thread, and may block. */
public final class JsonServer implements AutoCloseable {
  /**
   * @param uri as it was sent, with its escapes
   * @param body missing if there is none
   */
  public record Request(String uri, Function<String, @Nullable String> header, JsonNode body) {}

  /**
   * @param body anything that Jackson can write
   */
  public record Reply(int status, Object body, Map<String, String> headers) {
    public Reply(int status, Object body) {
      this(status, body, Map.of());
    }
  }

  private final Vertx vertx =
      Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
  private final Function<Request, Reply> handler;
  private final String origin;
  private final int port;

  public JsonServer(Function<Request, Reply> handler) {
    this(handler, PostgresServer.LOOPBACK);
  }

  public JsonServer(Function<Request, Reply> handler, String host) {
    this(handler, new HttpServerOptions().setHost(host));
  }

  /** Serves HTTPS. */
  public JsonServer(Function<Request, Reply> handler, Certificates certificates) {
    this(
        handler,
        new HttpServerOptions()
            .setHost(PostgresServer.LOOPBACK)
            .setSsl(true)
            .setKeyCertOptions(
                new PemKeyCertOptions()
                    .setCertPath(certificates.certificate().toString())
                    .setKeyPath(certificates.key().toString())));
  }

  private JsonServer(Function<Request, Reply> handler, HttpServerOptions options) {
    this.handler = handler;
    origin = (options.isSsl() ? "https://" : "http://") + options.getHost();
    port =
        vertx
            .createHttpServer(options)
            .requestHandler(request -> request.body().onSuccess(body -> answer(request, body)))
            .listen(0, options.getHost())
            .await()
            .actualPort();
  }

  public String url() {
    return origin + ":" + port;
  }

  /** Writes on the connection's own thread, since Vert.x may fail a write that races a close. */
  private void answer(HttpServerRequest request, Buffer body) {
    Context connection = vertx.getOrCreateContext();
    Thread.startVirtualThread(() -> {
      Reply reply = replyTo(request, body);
      Buffer content = Buffer.buffer(JsonMapper.shared().writeValueAsBytes(reply.body()));
      try {
        connection.runOnContext(_ -> {
          request.response().headers().addAll(reply.headers());
          request
              .response()
              .setStatusCode(reply.status())
              .putHeader("Content-Type", "application/json")
              .end(content);
        });
      } catch (RejectedExecutionException _) {
        // The server was closed meanwhile, and the connection with it.
      }
    });
  }

  private Reply replyTo(HttpServerRequest request, Buffer body) {
    try {
      JsonNode json = JsonMapper.shared().readTree(body.getBytes());
      return handler.apply(new Request(request.uri(), request::getHeader, json));
    } catch (JacksonException e) {
      return new Reply(400, Map.of("error", String.valueOf(e.getOriginalMessage())));
    }
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
