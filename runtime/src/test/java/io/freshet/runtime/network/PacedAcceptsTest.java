package io.freshet.runtime.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class PacedAcceptsTest {
  private final EmbeddedChannel listener = new EmbeddedChannel(new PacedAccepts(64));
  private final EmbeddedChannel connection = new EmbeddedChannel();

  @Test
  void eachTurnTakesSoManyHoweverLongItLasted() {
    listener.freezeTime();
    assertThat(acceptUntilPaused()).isEqualTo(64);
    assertThat(acceptedAfterATurnOf(1)).isEqualTo(64);
    assertThat(acceptedAfterATurnOf(250)).isEqualTo(64);
    assertThat(acceptedAfterATurnOf(10_000)).isEqualTo(64);
    assertThat(acceptedAfterATurnOf(1)).isEqualTo(64);
  }

  private int acceptedAfterATurnOf(int millis) {
    listener.advanceTimeBy(millis, MILLISECONDS);
    connection.runPendingTasks();
    connection.advanceTimeBy(millis, MILLISECONDS);
    connection.runPendingTasks();
    listener.runPendingTasks();
    return acceptUntilPaused();
  }

  private int acceptUntilPaused() {
    int accepted = 0;
    for (; listener.config().isAutoRead(); accepted++) {
      listener.pipeline().fireChannelRead(connection);
    }
    return accepted;
  }
}
