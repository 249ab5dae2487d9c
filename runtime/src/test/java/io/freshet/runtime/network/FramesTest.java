package io.freshet.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.freshet.runtime.rpc.Header;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final Header HEADER = new Header(Header.Kind.REPLY, 42, "staging.write");
  private static final StringValue BODY = StringValue.of("sourdough");

  private final ByteBuf frame = Frames.encode(UnpooledByteBufAllocator.DEFAULT, HEADER, BODY);

  @Test
  void aFrameIsReadOnlyOnceItHasAllArrived() throws IOException {
    for (int arrived = 0; arrived < frame.readableBytes(); arrived++) {
      assertThat(Frames.readContent(frame.slice(0, arrived), 100)).isNull();
    }
    ByteBuf content = Frames.readContent(frame, 100);
    assertThat(Frames.readHeader(content)).isEqualTo(HEADER);
    assertThat(StringValue.parseFrom(content.nioBuffer())).isEqualTo(BODY);
  }

  @Test
  void anyFlippedByteIsNoticed() {
    for (int at = 0; at < frame.readableBytes(); at++) {
      ByteBuf damaged = Unpooled.copiedBuffer(frame).setByte(at, ~frame.getByte(at));
      assertThatThrownBy(() -> Frames.readContent(damaged, 100))
          .isInstanceOf(CorruptedFrameException.class);
    }
  }

  @Test
  void anUnknownProtocolVersionIsRefusedByNumber() {
    assertThatThrownBy(() -> Frames.readPreamble(Frames.preamble().setInt(4, 9)))
        .hasMessageContaining("protocol version 9");
  }
}
