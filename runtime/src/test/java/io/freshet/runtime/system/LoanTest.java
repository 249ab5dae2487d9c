package io.freshet.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.freshet.runtime.Loan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoanTest {
  private final NettyLoop loop = new NettyLoop(_ -> {});
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final List<Runnable> queued = new ArrayList<>();
  private final Loan loan = new Loan(loop, queued::add);

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void ownTasksWaitForTheReturnAndOthersDoNot() {
    lend(() -> events.add("work"));
    loan.ownLoop().execute(() -> events.add("first"));
    loan.ownLoop().execute(() -> events.add("second"));
    onLoop(() -> events.add("other"));
    queued.getFirst().run();
    onLoop(() -> {});

    assertThat(events).containsExactly("other", "work", "returned", "first", "second");
  }

  @Test
  void recallDoesWorkThatHasNotBegunAndItRunsOnce() {
    lend(() -> {
      loan.recall();
      events.add("work");
    });
    onLoop(loan::recall);
    assertThat(events).containsExactly("work");

    queued.getFirst().run();
    onLoop(() -> {});
    assertThat(events).containsExactly("work", "returned");
  }

  @Test
  void recallWaitsForWorkUnderWay() {
    Thread looping = loop.compute(Thread::currentThread);
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    lend(() -> {
      begun.complete(true);
      while (looping.getState() != Thread.State.WAITING && events.isEmpty()) {
        Thread.onSpinWait();
      }
      events.add("work");
    });
    Thread.ofPlatform().start(queued.getFirst());
    begun.join();
    onLoop(() -> {
      loan.recall();
      events.add("use");
    });

    assertThat(events).startsWith("work", "use");
  }

  @Test
  void lenderHearsOfAFailureBeforeAnybodySeesTheState() {
    RuntimeException halfway = new IllegalStateException();
    lend(() -> {
      throw halfway;
    });
    loan.ownLoop().execute(() -> events.add("own"));

    assertThat(loop.compute(() -> catchThrowable(loan::recall))).isSameAs(halfway);
    queued.getFirst().run();
    onLoop(() -> {});
    assertThat(events).containsExactly("failed", "own");
  }

  private void lend(Runnable work) {
    onLoop(() -> loan.lend(work, _ -> events.add("failed"), () -> events.add("returned")));
  }

  private void onLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }
}
