package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.DiskWaits;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.wire.Standing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CallQueueTest {
  private static final Standing PROMPT = Standing.getDefaultInstance();
  private static final Standing HEAVY =
      Standing.newBuilder().setLine(Standing.Line.LINE_HEAVY).setExpectedMillis(100).build();

  private final AtomicLong clock = new AtomicLong();
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final CallQueue queue = new CallQueue(clock::get, threads::add, 1);
  private final List<String> ran = new ArrayList<>();

  @Test
  void readsGoFirstAndSearchesInTurn() {
    search(3, 5000);
    search(1, 5000);
    queue.addRead(deadline(5000), () -> ran.add("read"));
    assertThat(runAll()).containsExactly("read", "lot 3", "lot 1");
  }

  @Test
  void aReadThatHoldsMemoryPassesOtherReads() {
    queue.addRead(deadline(5000), () -> ran.add("read"));
    queue.addReservedRead(deadline(5000), () -> ran.add("reserved"));
    assertThat(runAll()).containsExactly("reserved", "read");
  }

  @Test
  void afterALongWaitSearchesGoByLot() {
    search(3, 5000);
    search(2, 5000);
    clock.set(Duration.ofSeconds(2).toNanos());
    search(1, 5000);
    assertThat(runAll()).containsExactly("lot 1", "lot 2", "lot 3");
  }

  @Test
  void aSearchPastItsDeadlineLeavesWhateverItsLot() {
    search(3, 500);
    search(2, 5000);
    search(1, 5000);
    clock.set(Duration.ofSeconds(2).toNanos());
    assertThat(runAll()).containsExactly("lot 3", "lot 1", "lot 2");
  }

  @Test
  void aCostlySearchLetsQuickOnesPassAndASecondOneWaitsForIt() {
    costly(
        "first",
        () -> assertThat(runAll()).containsExactly("first began", "second began", "lot 3"));
    costly("second", () -> {});
    search(3, 5000);
    assertThat(runAll()).endsWith("first ended", "second began", "second ended");
  }

  @Test
  void onlyHeavySearchesWithOthersBehindThemRunOnThreadsThatGiveWay() {
    Deque<Runnable> givingWay = new ArrayDeque<>();
    CallQueue parted = new CallQueue(clock::get, threads::add, givingWay::add, 1, DiskWaits.NONE);
    for (String name : List.of("first", "second", "last")) {
      parted.addSearch(deadline(5000), 0, HEAVY, () -> ran.add(name));
    }
    assertThat(runAll()).isEmpty();

    parted.addSearch(deadline(5000), 0, PROMPT, () -> ran.add("quick"));
    assertThat(runAll()).containsExactly("quick");

    givingWay.remove().run();
    assertThat(ran).containsExactly("quick", "first", "second");
    assertThat(runAll()).endsWith("last");
    assertThat(givingWay).isEmpty();
  }

  @Test
  void aQuickSearchBeginsAtOnceBesideAFloodOfHeavyOnes() {
    heavy(
        "first",
        () -> {
          search(7, 5000);
          assertThat(runAll()).containsExactly("first began", "lot 7");
        });
    heavy("second", () -> {});
    assertThat(runAll()).endsWith("first ended", "second began", "second ended");
  }

  @Test
  void quickSearchesThatNeverEndStillLeaveHeavyOnesATurn() {
    queue.addSearch(
        deadline(5000),
        0,
        PROMPT,
        () -> {
          search(1, 5000);
          heavy("heavy", () -> {});
          assertThat(runAll()).containsExactly("heavy began", "heavy ended");
        });
    assertThat(runAll()).endsWith("lot 1");
  }

  private void heavy(String name, Runnable meanwhile) {
    slow(name, HEAVY, meanwhile);
  }

  private void costly(String name, Runnable meanwhile) {
    slow(name, PROMPT, meanwhile);
  }

  private void slow(String name, Standing standing, Runnable meanwhile) {
    Deadline deadline = deadline(5000);
    queue.addSearch(
        deadline,
        0,
        standing,
        () -> {
          ran.add(name + " began");
          clock.addAndGet(2 * CallQueue.COSTLY_AFTER.toNanos());
          deadline.check();
          meanwhile.run();
          ran.add(name + " ended");
        });
  }

  private void search(int lot, int timeoutMillis) {
    queue.addSearch(deadline(timeoutMillis), lot, PROMPT, () -> ran.add("lot " + lot));
  }

  private Deadline deadline(int millis) {
    return new Deadline(clock::get, Duration.ofMillis(millis));
  }

  private List<String> runAll() {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
    return ran;
  }
}
