package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.freshet.search.index.records.LargeReads;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryReply.Refusal;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.Search;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Each search here takes as many milliseconds as its depth. */
class ServedCallTest {
  private final AtomicLong clock = new AtomicLong();
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private int endings;

  @Test
  void aCostlyMemberIsTurnedDownAndHoldsTheOthersUpOnlyBriefly() {
    CompletableFuture<QueryReply> reply = start(2, 3000, 4);
    runAll();
    assertThat(reply.join().getMembersList())
        .extracting(QueryReply::getMember, QueryReply::getRefusal, QueryReply::getTotal)
        .containsExactly(
            tuple(0, Refusal.NONE, 2L), tuple(1, Refusal.TOO_SLOW, 0L), tuple(2, Refusal.NONE, 4L));
    assertThat(Duration.ofNanos(clock.get())).isLessThan(CallQueue.COSTLY_AFTER.plusMillis(10));
    assertThat(endings).isOne();
  }

  @Test
  void waitingForOthersOfTheBatchIsNoQueue() {
    CompletableFuture<QueryReply> reply = start(20, 20, 20);
    clock.set(Duration.ofMillis(3).toNanos());
    runAll();
    assertThat(reply.join().getMembersList()).allMatch(one -> one.getWaitedMicros() == 3000);
  }

  @Test
  void aCancelledBatchDoesNoWorkAndGivesBackItsViews() {
    start(20, 20).cancel(false);
    runAll();
    assertThat(clock).hasValue(0);
    assertThat(endings).isOne();
  }

  private CompletableFuture<QueryReply> start(int... depths) {
    QueryRequest.Builder request = QueryRequest.newBuilder().setTimeoutMillis(5000);
    for (int depth : depths) {
      request
          .getRankBatchBuilder()
          .addSearches(Search.newBuilder().setDepth(depth).build().toByteString());
    }
    Ranker ranker =
        (search, _, _, deadline, reply) -> {
          while (reply.getTotal() < search.getDepth()) {
            clock.addAndGet(Duration.ofMillis(1).toNanos());
            deadline.check();
            reply.setTotal(reply.getTotal() + 1);
          }
        };
    CallQueue queue = new CallQueue(clock::get, threads::add, 1);
    return new ServedCall(
            new ServedCall.Workshop(
                clock::get,
                queue,
                ranker,
                new RecentWaits(),
                new RankingLoad(clock::get),
                new LargeReads(1 << 30)),
            request.build(),
            new TreeMap<>(),
            QueryReply.newBuilder(),
            () -> endings++)
        .start();
  }

  private void runAll() {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
  }
}
