package io.freshet.runtime.network;

import com.google.protobuf.MessageLite;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.rpc.Header;
import io.freshet.runtime.rpc.Lane;
import io.freshet.runtime.wire.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's end of one lane to one peer, from one connection to the next.
 *
 * <p>Messages wait here until a handshake is over, so when both nodes dial at once, either
 * connection can be given up without loss. The one dialled by the lower id is kept.
 */
final class Link implements Connection.Owner {
  /** The most that may wait for one connection, before the message that goes over it. */
  static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final long REDIAL_NANOS = Duration.ofMillis(50).toNanos();

  private final SocketTransport transport;
  private final Loop loop;
  private final NodeId peer;
  private final Lane lane;
  private final List<ByteBuf> waiting = new ArrayList<>();
  private long waitingBytes;

  private @Nullable Dial dial;
  private @Nullable Connection current;
  private Hello peerHello = Hello.getDefaultInstance();
  private long redialAt;
  private String lastFailure = "";

  Link(SocketTransport transport, Loop loop, NodeId peer, Lane lane) {
    this.transport = transport;
    this.loop = loop;
    this.peer = peer;
    this.lane = lane;
    this.redialAt = loop.nanoTime();
  }

  /** Queues a message, and gives its size on the wire. */
  int send(Header header, MessageLite body) {
    if (current == null && dial == null) {
      if (loop.nanoTime() - redialAt < 0) {
        throw new UnavailableException("no connection to " + peer + ": " + lastFailure);
      }
      dial = new Dial(transport.helloForDial(peer, lane));
      transport.sockets().connect(peer, this, dial::connected, dial::failed);
    }
    if (current == null ? waitingBytes > MAX_QUEUED_BYTES : !current.hasRoom()) {
      throw new UnavailableException(peer + " is not taking messages as fast as they come");
    }
    ByteBuf frame = Frames.encode(ByteBufAllocator.DEFAULT, header, body);
    int bytes = frame.readableBytes();
    if (current == null) {
      waiting.add(frame);
      waitingBytes += bytes;
    } else {
      if (current.toldLevel() != transport.level()) {
        current.greet(transport.hello(peer, lane));
      }
      current.send(frame);
    }
    return bytes;
  }

  void countPackets(PacketLoss loss) {
    if (current != null) {
      loss.add(peer, current.packetsSinceLast());
    }
  }

  /** Whether forgetting the link would change nothing. */
  boolean isUnused() {
    return current == null && dial == null && loop.nanoTime() - redialAt >= 0;
  }

  /**
   * Ends a connection to an unfit peer, or tells it this node's cluster and level before anything
   * else.
   */
  void checkPeer() {
    if (current == null) {
      return;
    }
    String clash = transport.takeIn(peerHello);
    Hello own = transport.hello(peer, lane);
    if (clash != null) {
      current.close(clash, true);
    } else if (!current.hasTold(own)) {
      current.greet(own);
    }
  }

  /** The peer has dialled this node. */
  void offered(Connection offer, Hello hello) {
    if (current != null
        && hello.getRun() == peerHello.getRun()
        && hello.getDials() <= peerHello.getDials()) {
      offer.close("the peer had given this dial up", false);
    } else if (dialled() == null || transport.self().compareTo(peer) > 0) {
      Connection replaced = current;
      abandonDial();
      offer.greet(transport.hello(peer, lane));
      current = null;
      adopt(offer, hello, replaced);
    }
    // Otherwise this node's own dial wins, and the peer closes the offer when it sees that.
  }

  @Override
  public void greeted(Connection connection, Hello hello) {
    String refusal =
        hello.getFrom().equals(peer.address())
            ? transport.takeIn(hello)
            : "the node there goes by the address " + hello.getFrom();
    if (refusal != null) {
      connection.close(refusal, true);
    } else if (connection.equals(current)) {
      peerHello =
          peerHello.toBuilder().setCluster(hello.getCluster()).setLevel(hello.getLevel()).build();
    } else if (connection.equals(dialled())) {
      dial = null;
      adopt(connection, hello, null);
    }
  }

  @Override
  public void received(Connection connection, Header header, ByteBuffer body) {
    transport.receiver().received(peer, lane, header, body);
  }

  @Override
  public void closed(Connection connection, String reason, boolean refused) {
    if (refused) {
      transport.warn(peer, reason);
    }
    if (connection.equals(current)) {
      current = null;
      transport.receiver().broken(peer, lane, reason);
    } else if (connection.equals(dialled())) {
      dialFailed(reason);
    }
  }

  private void adopt(Connection connection, Hello hello, @Nullable Connection replaced) {
    connection.establish(this);
    current = connection;
    peerHello = hello;
    checkPeer();
    waiting.forEach(connection::send);
    clearWaiting();
    if (replaced != null) {
      replaced.close("it connected again", false);
      transport.receiver().broken(peer, lane, "it connected again");
    }
  }

  private @Nullable Connection dialled() {
    return dial == null ? null : dial.connection;
  }

  private void abandonDial() {
    Connection dialled = dialled();
    if (dialled != null) {
      dialled.close("the peer's dial won", false);
    }
    dial = null;
  }

  private void dialFailed(String reason) {
    dial = null;
    lastFailure = reason;
    redialAt = loop.nanoTime() + REDIAL_NANOS;
    waiting.forEach(ByteBuf::release);
    clearWaiting();
    transport.receiver().broken(peer, lane, reason);
  }

  private void clearWaiting() {
    waiting.clear();
    waitingBytes = 0;
  }

  /** One attempt to connect. It has a connection once it has sent its hello. */
  private final class Dial {
    private final Hello hello;
    private @Nullable Connection connection;

    Dial(Hello hello) {
      this.hello = hello;
    }

    void connected(Connection made) {
      if (equals(dial)) {
        connection = made;
        made.greet(hello);
      } else {
        made.close("the peer's dial won", false);
      }
    }

    void failed(Throwable cause) {
      if (equals(dial)) {
        dialFailed(String.valueOf(cause.getMessage()));
      }
    }
  }
}
