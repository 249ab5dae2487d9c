package io.freshet.sources.support;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class TaskTest {
  @Test
  void closedWorkEndsThoughItSwallowsAnInterrupt() throws InterruptedException {
    CountDownLatch began = new CountDownLatch(1);
    CountDownLatch ended = new CountDownLatch(1);
    Task task =
        Task.heavy(
            "careless",
            new Activity("rows", "kafka", new SimpleMeterRegistry()),
            () -> {
              try {
                began.countDown();
                new CountDownLatch(1).await();
              } catch (InterruptedException swallowed) {
                new CountDownLatch(1).await();
              } finally {
                ended.countDown();
              }
            });
    began.await();

    task.close();

    assertThat(ended.await(1, MINUTES)).isTrue();
  }
}
