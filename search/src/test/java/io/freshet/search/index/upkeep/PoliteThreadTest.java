package io.freshet.search.index.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PoliteThreadTest {
  private static final long MS = 1_000_000;

  @Test
  void itRestsOnlyAfterWaitingForACoreAndNeverForLong() {
    assertThat(PoliteThread.restAfter(4 * MS, 4 * MS - 100_000)).isZero();
    assertThat(PoliteThread.restAfter(5 * MS, 4 * MS)).isBetween(4 * MS, 8 * MS);
    assertThat(PoliteThread.restAfter(60_000 * MS, MS)).isEqualTo(16 * MS);
  }

  @Test
  void waitingForAJobThatHasBegunHurriesIt() throws Exception {
    CountDownLatch begun = new CountDownLatch(1);
    AtomicReference<Job<String>> job = new AtomicReference<>();
    job.set(
        Job.start(
            task -> new PoliteThread("polite", task, () -> true).start(),
            () -> {
              begun.countDown();
              for (Job<String> own = null; own == null || !own.isHurried(); own = job.get()) {
                PoliteThread.giveWay();
              }
              return Thread.currentThread().getName();
            }));
    begun.await();
    assertThat(job.get().isDone()).isFalse();
    assertThat(job.get().await()).isEqualTo("polite");
  }
}
