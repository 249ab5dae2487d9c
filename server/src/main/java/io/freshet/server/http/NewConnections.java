package io.freshet.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Hands a port's new connections to their event loops a few at a time, and the next only when a
 * loop has had a turn. So a crowd's handshakes do not stand before the connections that are in use.
 *
 * <p>The others wait here and not in the kernel, which would serve them in order. The clients'
 * hosts take turns, and each one's newest goes first. So a crowd holds up neither another host nor
 * a connection that comes after it.
 *
 * <p>Those that come faster than usual clients open them are a crowd's, and are handed on as such.
 * Only the listening socket's event loop calls.
 */
final class NewConnections extends ChannelInboundHandlerAdapter {
  /** A slow client would else let them gather, and end them all in one turn. */
  private static final int MOST_OPEN_HANDSHAKES = 1024;

  /** A handshake counts only for so long, so clients that send nothing hold up no others. */
  private static final long HANDSHAKE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long LOOK_AGAIN_MILLIS = 5;

  /** A turn grows with the connections in use, and the crowd must not move ever more slowly. */
  private static final int FOR_A_MILLISECOND_OF_A_TURN = 2;

  private static final int MOST_TIMES_THE_USUAL = 8;

  /** So many that wait are a flood's. */
  private static final int CROWD = 1000;

  /** So many may come at once, and one more after each gap, before they count as a crowd. */
  private static final int USUAL_BURST = 512;

  private static final long USUAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Hears of each connection just before it is handed on. */
  interface Sorter {
    void prepare(boolean forACrowd);
  }

  /**
   * @param number counts the port's connections, from 1
   */
  private record Arrival(Channel connection, long number) {}

  private record Handshake(Channel connection, long beganNanos) {}

  private final Predicate<Channel> hasOpened;
  private final Deque<Handshake> handshakes = new ArrayDeque<>();
  private final int perTurn;
  private final int mostWaiting;
  private final SequencedMap<Object, Deque<Arrival>> byHost = new LinkedHashMap<>();
  private final Runnable onCrowd;
  private final Sorter sorter;
  private long arrivals;
  private long lastOfACrowd;
  private long arrivedAtNanos;
  private long allowanceNanos = USUAL_BURST * USUAL_GAP_NANOS;
  private int waiting;
  private long turnEndedAtNanos;
  private int leftInTurn;

  NewConnections(
      int perTurn, int mostWaiting, Predicate<Channel> hasOpened, Runnable onCrowd, Sorter sorter) {
    this.sorter = sorter;
    this.onCrowd = onCrowd;
    this.hasOpened = hasOpened;
    this.perTurn = perTurn;
    this.mostWaiting = mostWaiting;
    this.leftInTurn = perTurn;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    Object host =
        connection.remoteAddress() instanceof InetSocketAddress address ? address.getAddress() : "";
    if (waiting == mostWaiting) {
      dropOldestOf(byHost.containsKey(host) ? host : byHost.firstEntry().getKey());
    }
    byHost.computeIfAbsent(host, _ -> new ArrayDeque<>()).push(new Arrival(connection, ++arrivals));
    countArrival(context.executor().ticker().nanoTime());
    waiting++;
    handOn(context);
  }

  /** A crowd includes all that still wait when it is noticed. */
  private void countArrival(long now) {
    long earned = arrivals == 1 ? 0 : now - arrivedAtNanos;
    arrivedAtNanos = now;
    allowanceNanos = Math.min(USUAL_BURST * USUAL_GAP_NANOS, allowanceNanos + earned);
    if (allowanceNanos >= USUAL_GAP_NANOS) {
      allowanceNanos -= USUAL_GAP_NANOS;
    } else {
      lastOfACrowd = arrivals;
    }
  }

  private void dropOldestOf(Object host) {
    byHost.computeIfPresent(
        host,
        (_, line) -> {
          line.removeLast().connection().unsafe().closeForcibly();
          return line.isEmpty() ? null : line;
        });
    waiting--;
  }

  private void handOn(ChannelHandlerContext context) {
    while (leftInTurn > 0 && waiting > 0) {
      Map.Entry<Object, Deque<Arrival>> host = byHost.pollFirstEntry();
      Arrival next = host.getValue().pop();
      Channel connection = next.connection();
      waiting--;
      if (!host.getValue().isEmpty()) {
        byHost.putLast(host.getKey(), host.getValue());
      }
      sorter.prepare(next.number() <= lastOfACrowd);
      context.fireChannelRead(connection);
      handshakes.add(new Handshake(connection, context.executor().ticker().nanoTime()));
      if (connection.isOpen() && --leftInTurn == 0) {
        turnEndedAtNanos = context.executor().ticker().nanoTime();
        afterATurnOf(connection, () -> context.executor().execute(() -> beginTurn(context)));
      }
    }
  }

  /** Scheduled from that loop, so that it polls its sockets first however late it is. */
  private static void afterATurnOf(Channel connection, Runnable task) {
    connection
        .eventLoop()
        .execute(() -> connection.eventLoop().schedule(task, 200, TimeUnit.MICROSECONDS));
  }

  private void beginTurn(ChannelHandlerContext context) {
    long now = context.executor().ticker().nanoTime();
    if (waiting >= CROWD) {
      onCrowd.run();
    }
    handshakes.removeIf(each ->
        now - each.beganNanos() > HANDSHAKE_NANOS
            || !each.connection().isOpen()
            || hasOpened.test(each.connection()));
    if (handshakes.size() >= MOST_OPEN_HANDSHAKES) {
      var _ =
          context
              .executor()
              .schedule(() -> beginTurn(context), LOOK_AGAIN_MILLIS, TimeUnit.MILLISECONDS);
      return;
    }
    long millis = TimeUnit.NANOSECONDS.toMillis(now - turnEndedAtNanos);
    leftInTurn =
        Math.clamp(FOR_A_MILLISECOND_OF_A_TURN * millis, perTurn, MOST_TIMES_THE_USUAL * perTurn);
    handOn(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    while (waiting > 0) {
      dropOldestOf(byHost.firstEntry().getKey());
    }
    context.fireChannelInactive();
  }
}
