package io.freshet.runtime.network;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Level;
import io.freshet.runtime.rpc.Header;
import io.freshet.runtime.rpc.Lane;
import io.freshet.runtime.rpc.Transport;
import io.freshet.runtime.wire.Hello;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transport over TCP. Closing the event loop closes it. */
public final class SocketTransport implements Transport {
  public static final String SENT_BYTES = "freshet.peer.sent.bytes";

  /** Counts messages by their tag {@code method}. A reply counts under its call's. */
  public static final String SENT_BY_METHOD = "freshet.peer.sent.by.method";

  private static final Logger LOG = LoggerFactory.getLogger(SocketTransport.class);
  private static final long NANOS_BETWEEN_WARNINGS = Duration.ofSeconds(5).toNanos();

  private record Key(NodeId peer, Lane lane) {}

  private final NodeId self;
  private final Level level;
  private final Loop loop;
  private final Sockets sockets;
  private final Counter sentBytes;
  private final Counter sentMessages;
  private final MeterRegistry meters;
  private final Map<String, Counter> sentByMethod = new HashMap<>();
  private final Map<Key, Link> links = new HashMap<>();
  private final PacketLoss loss = new PacketLoss();
  private final long run = new SecureRandom().nextLong();
  private long dials;
  private String cluster = "";
  private long nextWarningAt;
  private @Nullable Receiver receiver;

  /** {@code loop} runs on {@code eventLoop}. */
  public SocketTransport(
      NodeId self,
      Level level,
      Loop loop,
      EventLoop eventLoop,
      @Nullable PeerTls tls,
      MeterRegistry meters) {
    this.self = self;
    this.level = level;
    this.loop = loop;
    this.sockets = new Sockets(loop, eventLoop, tls);
    this.meters = meters;
    this.sentBytes = meters.counter(SENT_BYTES);
    this.sentMessages = meters.counter("freshet.peer.sent.messages");
    this.nextWarningAt = loop.nanoTime();
    meters.gauge("freshet.peer.connections", sockets, open -> open.connections().size());
  }

  /** Takes connections from now on. Call it off the loop, after {@link #deliverTo}. */
  public void listen(InetSocketAddress address) {
    sockets.listen(address, new Doorman());
  }

  @Override
  public NodeId self() {
    return self;
  }

  @Override
  public void joinCluster(String id) {
    cluster = id;
    links.values().forEach(Link::checkPeer);
  }

  /** Learns the level of a hello, and gives why this node must not speak with its sender, if so. */
  @Nullable String takeIn(Hello hello) {
    if (Hellos.shareCluster(introduction(), hello) && !level.reach(hello.getLevel())) {
      return "%s cannot follow its cluster to level %d".formatted(self, hello.getLevel());
    }
    return Hellos.clash(introduction(), hello);
  }

  int level() {
    return level.current();
  }

  @Override
  public void deliverTo(Receiver receiver) {
    this.receiver = receiver;
    loop.repeat(Connection.TICK, this::tick);
    loop.repeat(PacketLoss.PERIOD, this::countPackets);
  }

  private void countPackets() {
    links.values().forEach(link -> link.countPackets(loss));
    loss.endPeriod();
  }

  @Override
  public Map<NodeId, Double> packetLoss() {
    return loss.lossy();
  }

  @Override
  public void send(NodeId to, Lane lane, Header header, MessageLite body) {
    sentBytes.increment(link(to, lane).send(header, body));
    sentMessages.increment();
    sentByMethod
        .computeIfAbsent(header.name(), name -> meters.counter(SENT_BY_METHOD, "method", name))
        .increment();
  }

  Receiver receiver() {
    return requireNonNull(receiver);
  }

  Hello hello(NodeId peer, Lane lane) {
    return introduction().toBuilder().setTo(peer.address()).setLarge(lane == Lane.LARGE).build();
  }

  private Hello introduction() {
    return Hello.newBuilder()
        .setFrom(self.address())
        .setRun(run)
        .setDials(dials)
        .setCluster(cluster)
        .setLevel(level.current())
        .setRelease(level.release().name())
        .setOldestLevel(level.release().oldestLevel())
        .setNewestLevel(level.release().newestLevel())
        .build();
  }

  Hello helloForDial(NodeId peer, Lane lane) {
    dials++;
    return hello(peer, lane);
  }

  Sockets sockets() {
    return sockets;
  }

  /** Logs a refusal, but not each of the many that one wrong setting causes. */
  void warn(Object peer, String reason) {
    if (loop.nanoTime() - nextWarningAt >= 0) {
      nextWarningAt = loop.nanoTime() + NANOS_BETWEEN_WARNINGS;
      LOG.warn("closed the connection with {}: {}", peer, reason);
    }
  }

  private Link link(NodeId peer, Lane lane) {
    return links.computeIfAbsent(new Key(peer, lane), _ -> new Link(this, loop, peer, lane));
  }

  private void tick() {
    sockets.connections().forEach(Connection::tick);
    links.values().removeIf(Link::isUnused);
  }

  /** Owns accepted connections until they say whose they are. */
  private final class Doorman implements Connection.Owner {
    @Override
    public void greeted(Connection connection, Hello hello) {
      NodeId peer = new NodeId(hello.getFrom());
      Lane lane = hello.getLarge() ? Lane.LARGE : Lane.LIVE;
      String refusal =
          hello.getTo().equals(self.address())
              ? takeIn(hello)
              : "it knows this node by another address than " + self;
      if (refusal == null) {
        link(peer, lane).offered(connection, hello);
      } else {
        connection.greet(hello(peer, lane));
        connection.close(refusal, true);
        if (Hellos.clashOfClusters(introduction(), hello) != null) {
          receiver().refused(peer);
        }
      }
    }

    @Override
    public void received(Connection connection, Header header, ByteBuffer body) {
      throw new IllegalStateException("a message came before its connection had a link");
    }

    @Override
    public void closed(Connection connection, String reason, boolean refused) {
      if (refused) {
        warn(connection.remoteAddress(), reason);
      }
    }
  }
}
