package io.freshet.runtime.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/**
 * Takes a listening socket's new connections a few at a time, and the next only when their event
 * loop has had a turn. A crowd then waits in the kernel's backlog, and not on the event loop, ahead
 * of the connections that are in use.
 */
public final class PacedAccepts extends ChannelInboundHandlerAdapter {
  private final int connectionsPerTurn;
  private int accepted;

  public PacedAccepts(int connectionsPerTurn) {
    this.connectionsPerTurn = connectionsPerTurn;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    context.fireChannelRead(connection);
    if (++accepted % connectionsPerTurn == 0
        && connection instanceof Channel channel
        && channel.isOpen()) {
      ChannelConfig listener = context.channel().config().setAutoRead(false);
      // Scheduled from that loop, so that it polls its sockets first however late it is.
      channel
          .eventLoop()
          .execute(() ->
              channel
                  .eventLoop()
                  .schedule(() -> listener.setAutoRead(true), 200, TimeUnit.MICROSECONDS));
    }
  }
}
