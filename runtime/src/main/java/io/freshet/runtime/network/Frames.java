package io.freshet.runtime.network;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.freshet.runtime.rpc.Header;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The wire format, in big-endian order.
 *
 * <pre>
 * stream  = "FRSH" version:int frame*
 * frame   = length:int crc32c:int content      (no content: a sign of life)
 * content = kind:byte call:long nameLength:byte name body
 * </pre>
 */
final class Frames {
  static final int PREAMBLE_BYTES = 8;
  static final int PREFIX_BYTES = 8;
  static final int MAX_HEADER_BYTES = 10 + Byte.MAX_VALUE;

  private static final int MARK = 0x46525348;

  /** Of the framing alone. Releases agree on their messages by the levels in their hellos. */
  private static final int VERSION = 3;

  /** A kind's code is its place here. */
  private static final List<Header.Kind> KINDS =
      List.of(
          Header.Kind.REQUEST,
          Header.Kind.REPLY,
          Header.Kind.FAILURE,
          Header.Kind.SIGNAL,
          Header.Kind.REMINDER,
          Header.Kind.CANCELLATION);

  private Frames() {}

  static ByteBuf preamble() {
    return Unpooled.copyInt(MARK, VERSION);
  }

  static void readPreamble(ByteBuf in) {
    if (in.readInt() != MARK) {
      throw new CorruptedFrameException(
          "the other side is not a Freshet node's peer port, or only one side uses TLS");
    }
    int version = in.readInt();
    if (version != VERSION) {
      throw new CorruptedFrameException(
          "the other side speaks protocol version " + version + ", and this node " + VERSION);
    }
  }

  static ByteBuf signOfLife() {
    return Unpooled.copyInt(0, 0);
  }

  static ByteBuf encode(ByteBufAllocator allocator, Header header, MessageLite body) {
    byte[] name = header.name().getBytes(UTF_8);
    verify(name.length <= Byte.MAX_VALUE, "the name %s is too long", header.name());
    int bodyBytes = body.getSerializedSize();
    int length = 10 + name.length + bodyBytes;
    ByteBuf frame = allocator.ioBuffer(PREFIX_BYTES + length).writeInt(length).writeInt(0);
    frame.writeByte(KINDS.indexOf(header.kind())).writeLong(header.call());
    frame.writeByte(name.length).writeBytes(name);
    try {
      body.writeTo(CodedOutputStream.newInstance(frame.nioBuffer(frame.writerIndex(), bodyBytes)));
    } catch (IOException impossible) {
      throw new IllegalStateException("a message outgrew its own size", impossible);
    }
    frame.writerIndex(PREFIX_BYTES + length);
    return frame.setInt(Integer.BYTES, checksum(frame.nioBuffer(PREFIX_BYTES, length)));
  }

  /** Takes a frame's content from the input, or gives null if it has not all arrived. */
  static @Nullable ByteBuf readContent(ByteBuf in, int maxBytes) {
    if (in.readableBytes() < PREFIX_BYTES) {
      return null;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 0 || length > maxBytes) {
      throw new CorruptedFrameException(
          "a frame of " + length + " bytes is over the limit of " + maxBytes);
    }
    if (in.readableBytes() < PREFIX_BYTES + length) {
      return null;
    }
    int expected = in.skipBytes(Integer.BYTES).readInt();
    ByteBuf content = in.readSlice(length);
    if (checksum(content.nioBuffer()) != expected) {
      throw new CorruptedFrameException("a frame does not match its checksum");
    }
    return content;
  }

  /** Reads the header, and leaves the body. */
  static Header readHeader(ByteBuf content) {
    Header.Kind kind = KINDS.get(content.readByte());
    long call = content.readLong();
    return new Header(kind, call, content.readString(content.readByte(), UTF_8));
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
