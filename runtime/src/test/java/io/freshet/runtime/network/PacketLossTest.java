package io.freshet.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.network.PacketLoss.Counts;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PacketLossTest {
  @Test
  void namesALinkOnlyWhileItLosesBothManyPacketsAndALargeShare() {
    PacketLoss loss = new PacketLoss();
    loss.add(new NodeId("quiet"), new Counts(10, 2));
    loss.add(new NodeId("busy"), new Counts(100_000, 50));
    loss.add(new NodeId("lossy"), new Counts(500, 50));
    loss.endPeriod();
    assertThat(loss.lossy()).isEqualTo(Map.of(new NodeId("lossy"), 0.1));

    for (int period = 0; period < 6; period++) {
      loss.add(new NodeId("lossy"), new Counts(500, 0));
      loss.endPeriod();
    }
    assertThat(loss.lossy()).isEmpty();
  }

  @Test
  void readsTheKernelsCountsOfARealConnection() throws Exception {
    assumeTrue(Epoll.isAvailable(), "It needs Linux");
    var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(group)
              .channel(EpollSocketChannel.class)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      try (Socket peer = server.accept()) {
        for (int packet = 0; packet < 20; packet++) {
          channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).sync();
          assertThat(peer.getInputStream().read()).isZero();
        }
        Counts counts = Counts.of(channel, Counts.NONE);
        assertThat(counts.sent()).isBetween(20, 25);
        assertThat(counts.lost()).isBetween(0, 1);
        channel.close().sync();
        assertThat(Counts.of(channel, counts)).isEqualTo(counts);
      }
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
