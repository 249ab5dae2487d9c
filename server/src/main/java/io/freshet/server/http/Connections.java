package io.freshet.server.http;

import io.freshet.runtime.network.PacedAccepts;
import io.netty.channel.Channel;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The open connections of an HTTP port. At the limit a new one takes the place of the one whose
 * last request began longest ago, so idle and stalled clients cannot lock others out. Any thread
 * may call.
 */
final class Connections {
  /** Each turn wakes two threads, which is slow on busy cores, so fewer would lengthen the line. */
  private static final int ACCEPTS_A_TURN = 64;

  private final int limit;
  private final SequencedSet<HttpConnection> leastRecentFirst = new LinkedHashSet<>();
  private boolean paced;

  Connections(int limit) {
    this.limit = limit;
  }

  /** The connection's own close would wait until the client has read what is queued. */
  static void drop(HttpConnection connection) {
    Channel channel = channelOf(connection);
    channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
  }

  static Channel channelOf(HttpConnection connection) {
    return ((ConnectionBase) connection).channel();
  }

  synchronized int count() {
    return leastRecentFirst.size();
  }

  synchronized void opened(HttpConnection connection) {
    if (!paced) {
      paced = true;
      // Vert.x shows its listening socket only as a connection's parent.
      channelOf(connection).parent().pipeline().addFirst(new PacedAccepts(ACCEPTS_A_TURN));
    }
    connection.closeHandler(_ -> closed(connection));
    leastRecentFirst.add(connection);
    if (leastRecentFirst.size() > limit) {
      drop(leastRecentFirst.removeFirst());
    }
  }

  synchronized void used(HttpConnection connection) {
    if (leastRecentFirst.remove(connection)) {
      leastRecentFirst.add(connection);
    }
  }

  private synchronized void closed(HttpConnection connection) {
    leastRecentFirst.remove(connection);
  }
}
