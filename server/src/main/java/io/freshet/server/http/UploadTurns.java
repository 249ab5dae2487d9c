package io.freshet.server.http;

import com.google.common.primitives.Longs;
import io.netty.channel.ChannelConfig;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Begins large uploads a few in each turn of one event loop, so that a crowd of them does not stand
 * before small requests. Those that wait are not read, and the newest goes first, so that a crowd
 * holds up no upload that comes after it.
 */
final class UploadTurns implements Handler<HttpServerRequest> {
  private static final long SMALL_BODY_BYTES = 16 << 10;
  private static final int UPLOADS_A_TURN = 3;

  private final Vertx vertx;
  private final Handler<HttpServerRequest> next;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int begunThisTurn;

  UploadTurns(Vertx vertx, Handler<HttpServerRequest> next) {
    this.vertx = vertx;
    this.next = next;
  }

  @Override
  public void handle(HttpServerRequest request) {
    if (!isLarge(request) || takeTurn()) {
      next.handle(request);
    } else {
      ChannelConfig socket = Connections.channelOf(request.connection()).config();
      socket.setAutoRead(false);
      request.pause();
      Context context = vertx.getOrCreateContext();
      waiting.push(() ->
          context.runOnContext(_ -> {
            socket.setAutoRead(true);
            request.resume();
            if (!request.response().closed()) {
              next.handle(request);
            }
          }));
    }
  }

  private static boolean isLarge(HttpServerRequest request) {
    String declared = request.getHeader("Content-Length");
    Long bytes = declared == null ? null : Longs.tryParse(declared);
    return bytes == null
        ? request.headers().contains("Transfer-Encoding")
        : bytes > SMALL_BODY_BYTES;
  }

  private boolean takeTurn() {
    if (begunThisTurn == UPLOADS_A_TURN) {
      return false;
    }
    if (begunThisTurn++ == 0) {
      vertx.setTimer(1, _ -> nextTurn());
    }
    return true;
  }

  private void nextTurn() {
    begunThisTurn = 0;
    while (!waiting.isEmpty() && takeTurn()) {
      waiting.pop().run();
    }
  }
}
