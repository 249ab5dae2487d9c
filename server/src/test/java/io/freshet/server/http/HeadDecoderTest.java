package io.freshet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeadDecoderTest {
  private final AtomicLong weight = new AtomicLong();
  private final EmbeddedChannel channel = new EmbeddedChannel(new HeadDecoder(weight::set));

  @Test
  void chunksWeighNothingWhereverAReadEndsButAnUnfinishedLineDoes() {
    receive("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx");
    receive("\r\n8000\r\n" + "x".repeat(0x8000));
    assertThat(weight.get()).isLessThan(1000);

    receive("\r\n1;" + "x".repeat(10_000));
    assertThat(weight.get()).isGreaterThan(30_000);
    channel.finishAndReleaseAll();
  }

  private void receive(String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
  }
}
