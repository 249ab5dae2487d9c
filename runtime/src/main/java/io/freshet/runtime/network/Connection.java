package io.freshet.runtime.network;

import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.runtime.Loop;
import io.freshet.runtime.rpc.Header;
import io.freshet.runtime.rpc.Transport;
import io.freshet.runtime.wire.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** One socket: its frames, its batching, and whether the other side still lives. */
final class Connection extends ByteToMessageDecoder {
  /** The time between two calls of {@link #tick}. */
  static final Duration TICK = Duration.ofMillis(500);

  // Limits count ticks, not time, so that a pause of this node is not held against its peers.
  private static final int HANDSHAKE_TICKS = 20;
  private static final int SILENT_TICKS = 8;

  /** On a connection in use, some message of this node's own nearly always goes by then. */
  private static final int OWING_TICKS = 3;

  private static final int IDLE_TICKS = 600;
  private static final int MAX_HELLO_BYTES = 2048;
  private static final Header HELLO = new Header(Header.Kind.SIGNAL, 0, "hello");

  /** Who hears of a connection. */
  interface Owner {
    void greeted(Connection connection, Hello hello);

    void received(Connection connection, Header header, ByteBuffer body);

    /** {@code refused} says that the other side is up, but is not a fit peer. */
    void closed(Connection connection, String reason, boolean refused);
  }

  private final Channel channel;
  private final Loop loop;
  private Owner owner;
  private Hello told = Hello.getDefaultInstance();
  private boolean preambleRead;
  private boolean greeted;
  private boolean established;
  private boolean flushQueued;
  private boolean closed;
  private boolean owesSignOfLife;
  private boolean awaitsSignOfLife;
  private int silentTicks;
  private int owingTicks;
  private int idleTicks;
  private PacketLoss.Counts packets = PacketLoss.Counts.NONE;

  Connection(Channel channel, Loop loop, Owner owner) {
    this.channel = channel;
    this.loop = loop;
    this.owner = owner;
  }

  /** Ends the handshake, and gives the connection to the owner that will use it. */
  void establish(Owner user) {
    owner = user;
    established = true;
  }

  SocketAddress remoteAddress() {
    return channel.remoteAddress();
  }

  PacketLoss.Counts packetsSinceLast() {
    PacketLoss.Counts before = packets;
    packets = PacketLoss.Counts.of(channel, before);
    return packets.since(before);
  }

  boolean isClosed() {
    return closed;
  }

  boolean hasRoom() {
    return channel.isWritable();
  }

  /** Whether the last hello named the same cluster and level. */
  boolean hasTold(Hello hello) {
    return told.getCluster().equals(hello.getCluster()) && told.getLevel() == hello.getLevel();
  }

  int toldLevel() {
    return told.getLevel();
  }

  void greet(Hello hello) {
    told = hello;
    channel.writeAndFlush(Frames.encode(channel.alloc(), HELLO, hello));
  }

  /** Queues a frame. It leaves with all others that are sent before the loop's queue drains. */
  void send(ByteBuf frame) {
    channel.write(frame, channel.voidPromise());
    owesSignOfLife = false;
    owingTicks = 0;
    awaitsSignOfLife = true;
    idleTicks = 0;
    if (!flushQueued) {
      flushQueued = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushQueued = false;
    channel.flush();
  }

  /** Whatever is sent soon gets a sign of life, so silence means a dead peer or path. */
  void tick() {
    idleTicks++;
    if (!established) {
      if (idleTicks > HANDSHAKE_TICKS) {
        close("it did not finish the handshake", false);
      }
    } else if (awaitsSignOfLife && ++silentTicks > SILENT_TICKS) {
      close("it was silent for " + TICK.multipliedBy(SILENT_TICKS).toSeconds() + " s", false);
    } else if (idleTicks > IDLE_TICKS) {
      close("the connection was idle", false);
    } else if ((owesSignOfLife || actualReadableBytes() > 0) && ++owingTicks >= OWING_TICKS) {
      owingTicks = 0;
      owesSignOfLife = false;
      channel.writeAndFlush(Frames.signOfLife());
    }
  }

  /** The owner hears of it in a later task, so this is safe inside a send. */
  void close(String reason, boolean refused) {
    if (!closed) {
      closed = true;
      // A dial that is given up skips TLS's farewell, which the peer would report as a failure.
      ChannelHandlerContext outermost = channel.pipeline().firstContext();
      if (established || refused || outermost == null) {
        channel.close();
      } else {
        outermost.close();
      }
      loop.execute(() -> owner.closed(this, reason, refused));
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(Frames.preamble());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws InvalidProtocolBufferException {
    awaitsSignOfLife = false;
    silentTicks = 0;
    if (closed || channel.eventLoop().isShuttingDown()) {
      in.skipBytes(in.readableBytes());
    } else if (preambleRead) {
      readFrame(in);
    } else if (in.readableBytes() >= Frames.PREAMBLE_BYTES) {
      Frames.readPreamble(in);
      preambleRead = true;
    }
  }

  private void readFrame(ByteBuf in) throws InvalidProtocolBufferException {
    int limit =
        established ? Frames.MAX_HEADER_BYTES + Transport.MAX_MESSAGE_BYTES : MAX_HELLO_BYTES;
    ByteBuf content = Frames.readContent(in, limit);
    if (content == null || !content.isReadable()) {
      return;
    }
    Header header = Frames.readHeader(content);
    if (established && header.equals(HELLO)) {
      owner.greeted(this, Hello.parseFrom(content.nioBuffer()));
    } else if (established) {
      owesSignOfLife = true;
      idleTicks = 0;
      deliver(header, content.nioBuffer());
    } else if (!greeted && header.equals(HELLO)) {
      greeted = true;
      owner.greeted(this, Hello.parseFrom(content.nioBuffer()));
    } else {
      close("it sent a message before the handshake was over", true);
    }
  }

  private void deliver(Header header, ByteBuffer body) {
    try {
      owner.received(this, header, body);
    } catch (RuntimeException | Error failure) {
      loop.fail(failure);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close("it closed the connection", false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    // Netty quotes in full the bytes that a peer without TLS sent.
    String reason =
        cause instanceof NotSslRecordException
            ? "this node uses TLS and the other side does not"
            : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    close(reason, failure instanceof DecoderException);
  }
}
