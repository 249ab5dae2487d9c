package io.freshet.staging.tick;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.staging.wire.WriteRequest;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** When a fleet's hub sends what it has gathered for a busy shard. */
class LongTickTest {
  private static final long MILLI = 1_000_000;

  @Test
  void aThinStreamWaitsForTheLongTick() {
    assertThat(sentAt(millis -> millis % 5 == 1 ? write(3, 0) : null)).isEqualTo(120);
  }

  @Test
  void aThickStreamGoesAtTheNextTick() {
    assertThat(sentAt(millis -> millis % 5 == 1 ? write(12, 0) : null)).isEqualTo(40);
  }

  @Test
  void soDoesOneThatHasStopped() {
    assertThat(sentAt(millis -> millis < 15 ? write(1, 0) : null)).isEqualTo(40);
  }

  @Test
  void aTakedownGoesAtOnce() {
    assertThat(sentAt(millis -> millis % 5 == 1 ? write(3, millis == 51 ? 1 : 0) : null))
        .isEqualTo(51);
  }

  private static int sentAt(IntFunction<@Nullable WriteRequest> arrivals) {
    CommitTick tick = new CommitTick(0);
    for (int entry = 0; entry < 100; entry++) {
      tick.proposed(0);
    }
    for (int millis = 1; ; millis++) {
      WriteRequest request = arrivals.apply(millis);
      if (request != null) {
        tick.arrived(request, CommitTick.LONG_TICK, millis * MILLI);
      }
      if (tick.remainingNanos(millis * MILLI) == 0) {
        return millis;
      }
    }
  }

  private static WriteRequest write(int changes, int urgent) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setUrgent(urgent);
    request.getBatchBuilder().setCount(changes).setChanges(ByteString.copyFromUtf8("rows"));
    return request.build();
  }
}
