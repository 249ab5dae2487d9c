package io.freshet.runtime.network;

import io.freshet.runtime.NodeId;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** How many of the packets that this node has lately sent to each peer were lost. */
final class PacketLoss {
  static final Duration PERIOD = Duration.ofSeconds(5);

  private static final double KEPT_OF_A_PERIOD = 0.75;
  private static final double FEWEST_LOST = 6;
  private static final double LEAST_SHARE = 0.01;

  // Linux's TCP_INFO, and places in its struct tcp_info.
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO_RAW", 6, 11, 224);
  private static final int RETRANSMITTED = 100;
  private static final int DATA_SENT = 156;
  private static final int REPORTED_AS_DUPLICATES = 216;

  /** Counts of packets, which wrap around as the kernel's do. */
  record Counts(int sent, int lost) {
    static final Counts NONE = new Counts(0, 0);

    /** A packet that was sent again only because the peer was slow to answer was not lost. */
    static Counts of(Channel channel, Counts ifUnknown) {
      try {
        ByteBuffer info = channel.config().getOption(TCP_INFO);
        if (info == null || info.limit() < REPORTED_AS_DUPLICATES + Integer.BYTES) {
          return ifUnknown;
        }
        info.order(ByteOrder.nativeOrder());
        return new Counts(
            info.getInt(DATA_SENT),
            info.getInt(RETRANSMITTED) - info.getInt(REPORTED_AS_DUPLICATES));
      } catch (ChannelException closed) {
        return ifUnknown;
      }
    }

    Counts since(Counts before) {
      return new Counts(sent - before.sent, lost - before.lost);
    }
  }

  private static final class Recent {
    double sent;
    double lost;
  }

  private final Map<NodeId, Recent> byPeer = new HashMap<>();
  private Map<NodeId, Double> lossy = Map.of();

  void add(NodeId peer, Counts counts) {
    Recent recent = byPeer.computeIfAbsent(peer, _ -> new Recent());
    recent.sent += counts.sent();
    recent.lost += counts.lost();
  }

  void endPeriod() {
    Map<NodeId, Double> found = new HashMap<>();
    byPeer.forEach((peer, recent) -> {
      if (recent.lost >= Math.max(FEWEST_LOST, LEAST_SHARE * recent.sent)) {
        found.put(peer, Math.min(1, recent.lost / recent.sent));
      }
      recent.sent *= KEPT_OF_A_PERIOD;
      recent.lost *= KEPT_OF_A_PERIOD;
    });
    byPeer.values().removeIf(recent -> recent.sent < 1);
    lossy = found;
  }

  /** The share that was lost, for each peer to which it is 1% or more. */
  Map<NodeId, Double> lossy() {
    return lossy;
  }
}
