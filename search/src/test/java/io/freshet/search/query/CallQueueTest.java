package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.search.query.execute.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallQueueTest {
  private final AtomicLong clock = new AtomicLong();
  private final CallQueue queue = new CallQueue(clock::get);
  private final List<String> ran = new ArrayList<>();

  @Test
  void readsGoFirstAndSearchesInTurn() {
    search(3, 5000);
    search(1, 5000);
    queue.addRead(() -> ran.add("read"));
    assertThat(runAll(3)).containsExactly("read", "lot 3", "lot 1");
  }

  @Test
  void afterALongWaitSearchesGoByLot() {
    search(3, 5000);
    search(2, 5000);
    clock.set(Duration.ofSeconds(2).toNanos());
    search(1, 5000);
    assertThat(runAll(3)).containsExactly("lot 1", "lot 2", "lot 3");
  }

  @Test
  void aSearchPastItsDeadlineLeavesWhateverItsLot() {
    search(3, 500);
    search(2, 5000);
    search(1, 5000);
    clock.set(Duration.ofSeconds(2).toNanos());
    assertThat(runAll(3)).containsExactly("lot 3", "lot 1", "lot 2");
  }

  private void search(int lot, int timeoutMillis) {
    queue.addSearch(
        new Deadline(clock::get, Duration.ofMillis(timeoutMillis)),
        lot,
        () -> ran.add("lot " + lot));
  }

  private List<String> runAll(int count) {
    IntStream.range(0, count).forEach(_ -> queue.take().run());
    return ran;
  }
}
