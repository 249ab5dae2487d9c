package io.freshet.server.http;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one reply as fast as its client reads it, on the request's event loop. A long one gives
 * way while cores are short. The request's memory is given back when the last byte has left, or the
 * connection has closed.
 */
final class ReplySender {
  private static final Logger LOG = LoggerFactory.getLogger(ReplySender.class);

  /** How long a refused body may go on arriving. Closing at once could lose the reply. */
  private static final Duration DRAIN_TIME = Duration.ofSeconds(10);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int UNPACED_PIECES = 8;

  /**
   * How long a reply rests after a piece, for each unit of time that the piece waited for a core.
   */
  private static final int REST_PER_WAIT = 8;

  private static final long LONGEST_REST_MILLIS = 100;

  private final Context context = requireNonNull(Vertx.currentContext());
  private final HttpServerRequest request;
  private final Reservation memory;
  private int piecesSent;
  private long restOwedNanos;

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
        memory.clientRead(bytes);
        // Other requests get a turn between two pieces.
        context.runOnContext(_ -> writeAfterRest(rest));
      } else {
        memory.close();
      }
    });
  }

  private void writeAfterRest(Iterator<byte[]> pieces) {
    long millis = Math.min(LONGEST_REST_MILLIS, TimeUnit.NANOSECONDS.toMillis(restOwedNanos));
    if (++piecesSent < UNPACED_PIECES || millis <= 0) {
      writeNext(pieces);
    } else {
      restOwedNanos -= TimeUnit.MILLISECONDS.toNanos(millis);
      context.owner().setTimer(millis, _ -> writeNext(pieces));
    }
  }

  /** A clock that runs only while this thread is off its core. */
  private static long nanosWithoutCore() {
    return System.nanoTime() - THREADS.getCurrentThreadCpuTime();
  }

  private void writeNext(Iterator<byte[]> pieces) {
    try {
      long before = nanosWithoutCore();
      write(pieces.next(), pieces);
      restOwedNanos += REST_PER_WAIT * (nanosWithoutCore() - before);
    } catch (RuntimeException e) {
      LOG.warn("A reply broke off", e);
      dropConnection();
    }
  }

  private void dropConnection() {
    memory.close();
    Connections.drop(request.connection());
  }

  private void closeIfBodyGoesOn() {
    if (!request.isEnded()) {
      Vertx vertx = context.owner();
      long timer = vertx.setTimer(DRAIN_TIME.toMillis(), _ -> dropConnection());
      request.endHandler(_ -> vertx.cancelTimer(timer));
    }
  }
}
