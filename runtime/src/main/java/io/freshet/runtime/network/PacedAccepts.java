package io.freshet.runtime.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/**
 * Takes a listening socket's new connections a few at a time, and the next only when their event
 * loop has had a turn. A crowd then waits in the kernel's backlog, and not on the event loop, ahead
 * of the connections that are in use.
 *
 * <p>A turn grows with the connections that are busy. So after a long one it takes more, or the
 * crowd would move ever more slowly.
 */
public final class PacedAccepts extends ChannelInboundHandlerAdapter {
  private static final int ACCEPTS_PER_MILLISECOND_WAITED = 4;

  private final int leastPerTurn;
  private final int mostPerTurn;

  // Only the listening socket's event loop touches these.
  private int leftInTurn;
  private long pausedAtNanos;

  public PacedAccepts(int leastPerTurn, int mostPerTurn) {
    this.leastPerTurn = leastPerTurn;
    this.mostPerTurn = mostPerTurn;
    this.leftInTurn = leastPerTurn;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    context.fireChannelRead(connection);
    if (connection instanceof Channel channel && channel.isOpen() && --leftInTurn == 0) {
      context.channel().config().setAutoRead(false);
      pausedAtNanos = context.executor().ticker().nanoTime();
      Runnable resume = () -> context.executor().execute(() -> beginTurn(context));
      // Scheduled from that loop, so that it polls its sockets first however late it is.
      channel
          .eventLoop()
          .execute(() -> channel.eventLoop().schedule(resume, 200, TimeUnit.MICROSECONDS));
    }
  }

  private void beginTurn(ChannelHandlerContext context) {
    long waitedMillis =
        TimeUnit.NANOSECONDS.toMillis(context.executor().ticker().nanoTime() - pausedAtNanos);
    leftInTurn =
        Math.clamp(ACCEPTS_PER_MILLISECOND_WAITED * waitedMillis, leastPerTurn, mostPerTurn);
    context.channel().config().setAutoRead(true);
  }
}
