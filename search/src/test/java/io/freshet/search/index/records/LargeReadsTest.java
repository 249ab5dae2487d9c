package io.freshet.search.index.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeReadsTest {
  private static final int PART_BYTES = 100_000;

  private final LargeReads reads = new LargeReads(256 << 20);

  @Test
  void onlyThreeLargeRecordsAreInHandAndSmallOnesDoNotWait() throws InterruptedException {
    Semaphore inHand = new Semaphore(0);
    Semaphore mayEnd = new Semaphore(0);
    Runnable hold =
        () -> {
          inHand.release();
          mayEnd.acquireUninterruptibly();
        };
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(() -> read(2, hold)))
            .limit(8)
            .toList();
    inHand.acquire(3);
    while (threads.stream().anyMatch(thread -> thread.getState() != Thread.State.WAITING)) {
      Thread.sleep(1);
    }
    assertThat(inHand.availablePermits()).isZero();
    read(1, () -> {});

    mayEnd.release(8);
    inHand.acquire(5);
  }

  @Test
  void aReadThatFailsGivesItsTurnBack() {
    Runnable fail =
        () -> {
          throw new IllegalStateException();
        };
    for (int i = 0; i < 10; i++) {
      assertThatIllegalStateException().isThrownBy(() -> read(2, fail));
    }
  }

  private void read(int parts, Runnable then) {
    reads.readOne(() -> {
      for (int i = 0; i < parts; i++) {
        LargeReads.willTake(PART_BYTES);
      }
      then.run();
      return true;
    });
  }
}
