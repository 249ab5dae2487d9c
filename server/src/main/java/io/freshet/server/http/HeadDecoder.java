package io.freshet.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Decodes one connection's requests, and weighs their URLs and headers, which take heap before any
 * key is checked. A connection keeps its buffers, so its weight never falls. On its event loop.
 */
final class HeadDecoder extends VertxHttpRequestDecoder {
  static final int MAX_HEAD_BYTES = 32 << 10;
  static final int MAX_HEADERS = 100;
  private static final int CHUNK_BYTES = 64 << 10;

  /** As it arrived, in the decoder's line buffer, and as text. */
  private static final int HEAP_PER_BYTE = 3;

  private static final int HEAP_PER_HEADER = 128;
  private static final int HEAP_PER_REQUEST = 256;

  private final LongConsumer grown;
  private boolean inHead = true;
  private int headers;

  /** Of the heads that no handler has taken yet. A client may send many requests at once. */
  private long waitingBytes;

  private long weight;

  /**
   * @param grown hears each new weight, in bytes
   */
  HeadDecoder(LongConsumer grown) {
    super(
        new Http1ServerConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(CHUNK_BYTES));
    this.grown = grown;
  }

  void requestBegan() {
    waitingBytes = 0;
  }

  /** Netty calls it once for each header and each trailer. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > MAX_HEADERS) {
      throw new TooLongHttpHeaderException();
    }
    waitingBytes += HEAP_PER_HEADER;
    return super.splitHeaderName(line, start, length);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int before = in.readableBytes();
    int headersBefore = headers;
    super.decode(context, in, out);
    if (inHead || headers > headersBefore) {
      waitingBytes += (long) HEAP_PER_BYTE * (before - in.readableBytes());
    }
    for (Object decoded : out) {
      if (decoded instanceof HttpMessage) {
        inHead = false;
        headers = 0;
        waitingBytes += HEAP_PER_REQUEST;
      }
      if (decoded instanceof LastHttpContent) {
        inHead = true;
        headers = 0;
      }
    }
    // After any progress Netty calls again, so what is left may still be a body.
    long unfinishedLine = out.isEmpty() && in.readableBytes() == before ? before : 0;
    long held = waitingBytes + HEAP_PER_BYTE * unfinishedLine;
    if (held > weight) {
      weight = held;
      grown.accept(weight);
    }
  }
}
