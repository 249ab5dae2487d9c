package io.freshet.runtime.network;

import com.google.common.net.HostAndPort;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens sockets on the loop, with TLS if the node has it, and keeps track of the open ones. */
final class Sockets {
  /** Short, so that a healed path does not wait out the kernel's ever longer retries. */
  private static final int CONNECT_MILLIS = 1500;

  private static final int MAX_CONNECTIONS = 8192;
  private static final int HANDSHAKES_A_TURN = 4;

  private final Loop loop;
  private final EventLoop eventLoop;
  private final @Nullable PeerTls tls;
  private final Map<Channel, Connection> open = new ConcurrentHashMap<>();

  Sockets(Loop loop, EventLoop eventLoop, @Nullable PeerTls tls) {
    this.loop = loop;
    this.eventLoop = eventLoop;
    this.tls = tls;
  }

  Collection<Connection> connections() {
    return open.values();
  }

  /** Blocks until the address is bound, so call it off the loop. */
  void listen(InetSocketAddress address, Connection.Owner doorman) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new PacedAccepts(HANDSHAKES_A_TURN))
            .childHandler(initializer(tls == null ? null : tls.server(), doorman))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen for peers on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          new IOException(bound.cause()));
    }
  }

  /** Tells one of the two callbacks, in a later task of the loop. */
  void connect(
      NodeId peer,
      Connection.Owner owner,
      Consumer<Connection> connected,
      Consumer<Throwable> failed) {
    // Looking a name up blocks.
    Thread.startVirtualThread(() -> {
      try {
        HostAndPort target = HostAndPort.fromString(peer.address());
        new Bootstrap()
            .group(eventLoop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(initializer(tls == null ? null : tls.client(), owner))
            .connect(InetAddress.getByName(target.getHost()), target.getPort())
            .addListener(
                (ChannelFuture done) -> loop.execute(() -> report(done, connected, failed)));
      } catch (UnknownHostException | RuntimeException unreachable) {
        loop.execute(() -> failed.accept(unreachable));
      }
    });
  }

  private void report(
      ChannelFuture done, Consumer<Connection> connected, Consumer<Throwable> failed) {
    Connection connection = open.get(done.channel());
    if (!done.isSuccess()) {
      failed.accept(done.cause());
    } else if (connection == null || connection.isClosed()) {
      failed.accept(new IOException("it closed the connection"));
    } else {
      connected.accept(connection);
    }
  }

  private ChannelInitializer<Channel> initializer(
      @Nullable SslContext context, Connection.Owner owner) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (open.size() >= MAX_CONNECTIONS) {
          channel.close();
          return;
        }
        channel
            .config()
            .setWriteBufferWaterMark(
                new WriteBufferWaterMark(Link.MAX_QUEUED_BYTES, Link.MAX_QUEUED_BYTES));
        if (context != null) {
          channel.pipeline().addLast(context.newHandler(channel.alloc()));
        }
        Connection connection = new Connection(channel, loop, owner);
        channel.pipeline().addLast(connection);
        open.put(channel, connection);
        channel.closeFuture().addListener(_ -> open.remove(channel));
      }
    };
  }
}
