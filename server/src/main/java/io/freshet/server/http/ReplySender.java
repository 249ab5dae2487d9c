package io.freshet.server.http;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.netty.channel.Channel;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.Iterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one reply as fast as its client reads it, on the request's event loop. The request's
 * memory is given back when the last byte has left, or the connection has closed.
 */
final class ReplySender {
  private static final Logger LOG = LoggerFactory.getLogger(ReplySender.class);

  /** How long a refused body may go on arriving. Closing at once could lose the reply. */
  private static final Duration DRAIN_TIME = Duration.ofSeconds(10);

  private final Context context = requireNonNull(Vertx.currentContext());
  private final HttpServerRequest request;
  private final Reservation memory;

  ReplySender(HttpServerRequest request, Reservation memory) {
    this.request = request;
    this.memory = memory;
  }

  /** Throws, with nothing sent, if the reply's first piece cannot be rendered. */
  void send(Reply reply) {
    HttpServerResponse response = request.response();
    if (response.closed()) {
      memory.close();
      return;
    }
    Iterator<byte[]> pieces = reply.body().iterator();
    byte[] first = pieces.next();
    response.setStatusCode(reply.status());
    response.putHeader("Content-Type", reply.contentType());
    response.putHeader("X-Content-Type-Options", "nosniff");
    reply.headers().forEach(response::putHeader);
    if (ErrorCode.asksForRetry(reply.status())) {
      response.putHeader("Retry-After", "1");
    } else if (reply.status() == ErrorCode.UNAUTHENTICATED.status()) {
      response.putHeader("WWW-Authenticate", "Bearer");
    }
    if (pieces.hasNext()) {
      response.setChunked(true);
    }
    write(first, pieces);
    closeIfBodyGoesOn();
  }

  private void write(byte[] piece, Iterator<byte[]> rest) {
    HttpServerResponse response = request.response();
    Buffer buffer = Buffer.buffer(piece);
    Future<Void> written = rest.hasNext() ? response.write(buffer) : response.end(buffer);
    int bytes = piece.length;
    if (!written.isComplete()) {
      memory.awaitClient(() -> context.runOnContext(_ -> dropConnection()));
      memory.take(HeapShare.UNSENT, bytes);
    }
    written.onComplete(outcome -> {
      if (outcome.succeeded() && rest.hasNext()) {
        memory.giveBack(HeapShare.UNSENT);
        memory.clientMoved(bytes);
        // Other requests get a turn between two pieces.
        context.runOnContext(_ -> writeNext(rest));
      } else {
        memory.close();
      }
    });
  }

  private void writeNext(Iterator<byte[]> pieces) {
    try {
      write(pieces.next(), pieces);
    } catch (RuntimeException e) {
      LOG.warn("A reply broke off", e);
      dropConnection();
    }
  }

  /** The connection's own close would wait until the client has read what is queued. */
  private void dropConnection() {
    memory.close();
    Channel channel = ((ConnectionBase) request.connection()).channel();
    channel.unsafe().close(channel.voidPromise());
  }

  private void closeIfBodyGoesOn() {
    if (!request.isEnded()) {
      Vertx vertx = context.owner();
      long timer = vertx.setTimer(DRAIN_TIME.toMillis(), _ -> dropConnection());
      request.endHandler(_ -> vertx.cancelTimer(timer));
    }
  }
}
