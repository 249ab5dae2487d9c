package io.freshet.server.http;

import io.freshet.runtime.Pauses;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The open connections of an HTTP port. At the limit a new one takes the place of the one whose
 * last request began longest ago, so idle and stalled clients cannot lock others out. When their
 * heads fill their share of the heap, the heaviest goes. Any thread may call.
 */
final class Connections {
  /** Each turn wakes two threads, which is slow on busy cores, so fewer would lengthen the line. */
  private static final int ACCEPTS_A_TURN = 64;

  /** They take the event loop about 10 ms. */
  private static final int HANDSHAKES_A_TURN = 16;

  private static final AttributeKey<Long> FIRST_BYTES_AT = AttributeKey.valueOf("firstBytesAt");
  private static final AttributeKey<Long> OPENED_AT = AttributeKey.valueOf("openedAt");

  private final int limit;
  private final long limitBytes;
  private final Runnable onCrowd;
  private final SequencedMap<HttpConnection, Open> leastRecentFirst = new LinkedHashMap<>();
  private long bytes;

  private static final class Open {
    final HeadDecoder decoder;
    long bytes;

    Open(HeadDecoder decoder) {
      this.decoder = decoder;
    }
  }

  /**
   * @param onCrowd hears that a flood of new connections waits
   */
  Connections(int limit, long limitBytes, Runnable onCrowd) {
    this.onCrowd = onCrowd;
    this.limit = limit;
    this.limitBytes = limitBytes;
  }

  /** The connection's own close would wait until the client has read what is queued. */
  static void drop(HttpConnection connection) {
    Channel channel = channelOf(connection);
    channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
  }

  static Channel channelOf(HttpConnection connection) {
    return ((ConnectionBase) connection).channel();
  }

  /** When the present request began to arrive. That includes a handshake which has just ended. */
  static long arrivedNanos(HttpConnection connection) {
    Channel channel = channelOf(connection);
    Long opened = channel.attr(OPENED_AT).get();
    Long greeted = channel.attr(FIRST_BYTES_AT).get();
    if (opened != null && System.nanoTime() - opened < Pauses.SHORTEST.toNanos()) {
      return greeted != null ? greeted : opened - Pauses.SHORTEST.toNanos();
    }
    return lastBytesAt(channel);
  }

  /** Elsewhere than on Linux, a guess. */
  private static long lastBytesAt(Channel channel) {
    return lastBytesAt(channel, System.nanoTime() - Pauses.SHORTEST.toNanos());
  }

  static long lastBytesAt(HttpConnection connection, long ifUnknown) {
    return lastBytesAt(channelOf(connection), ifUnknown);
  }

  /** By the kernel, which takes bytes in while this process stands still. */
  private static long lastBytesAt(Channel channel, long ifUnknown) {
    try {
      return channel instanceof EpollSocketChannel socket && socket.isActive()
          ? System.nanoTime() - Duration.ofMillis(socket.tcpInfo().lastDataRecv()).toNanos()
          : ifUnknown;
    } catch (ChannelException closedMeanwhile) {
      return ifUnknown;
    }
  }

  /** Whether it has ended its handshake. */
  private static boolean hasOpened(Channel channel) {
    return channel.attr(OPENED_AT).get() != null;
  }

  /** Sees each connection before its handshake. */
  private static final class Dater extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      if (accepted instanceof Channel channel) {
        channel.attr(FIRST_BYTES_AT).set(lastBytesAt(channel));
      }
      context.fireChannelRead(accepted);
    }
  }

  /** The handler of the port's listening socket. */
  ChannelHandler atThePort(boolean hasTls, LoopChoice loops) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel port) {
        int perTurn = hasTls ? HANDSHAKES_A_TURN : ACCEPTS_A_TURN;
        port.pipeline()
            .addLast(
                new NewConnections(perTurn, limit, Connections::hasOpened, onCrowd, loops::prepare),
                new Dater());
      }
    };
  }

  synchronized int count() {
    return leastRecentFirst.size();
  }

  synchronized void opened(HttpConnection connection) {
    channelOf(connection).attr(OPENED_AT).set(System.nanoTime());
    connection.closeHandler(_ -> closed(connection));
    HeadDecoder decoder = new HeadDecoder(weight -> weigh(connection, weight));
    channelOf(connection).pipeline().replace(HttpRequestDecoder.class, "httpDecoder", decoder);
    leastRecentFirst.put(connection, new Open(decoder));
    if (leastRecentFirst.size() > limit) {
      evict(leastRecentFirst.firstEntry().getKey());
    }
  }

  /** Call it on the connection's event loop. */
  synchronized void used(HttpConnection connection) {
    Open open = leastRecentFirst.get(connection);
    if (open != null) {
      leastRecentFirst.putLast(connection, open);
      open.decoder.requestBegan();
    }
  }

  private synchronized void weigh(HttpConnection connection, long weight) {
    Open open = leastRecentFirst.get(connection);
    if (open == null) {
      return;
    }
    bytes += weight - open.bytes;
    open.bytes = weight;
    while (bytes > limitBytes) {
      evict(
          Collections.max(
                  leastRecentFirst.entrySet(),
                  Comparator.comparingLong(entry -> entry.getValue().bytes))
              .getKey());
    }
  }

  private void evict(HttpConnection connection) {
    closed(connection);
    drop(connection);
  }

  private synchronized void closed(HttpConnection connection) {
    Open open = leastRecentFirst.remove(connection);
    bytes -= open == null ? 0 : open.bytes;
  }
}
