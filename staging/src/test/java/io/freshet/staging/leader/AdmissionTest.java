package io.freshet.staging.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Backlog backlog = new Backlog(Limits.of(2, 1L << 31, 1), 0);
  private final Admission admission = new Admission(() -> 1000, backlog);
  private long head;

  private CompletableFuture<WriteReply> offer(String source, boolean bulk, int count, int urgent) {
    Batch batch =
        Batch.newBuilder()
            .setBulk(bulk)
            .setCount(count)
            .setChanges(ByteString.copyFrom(new byte[count]))
            .build();
    return admission.offer(
        WriteRequest.newBuilder().setSource(source).setUrgent(urgent).setBatch(batch).build(),
        IndexWork.NONE,
        0);
  }

  /** Takes an entry's writes, and applies all their changes. */
  private List<String> take(boolean liveOpen, long bulkRoom) {
    List<Admission.Write> writes =
        admission.take(
            new Admission.Gates(_ -> liveOpen, _ -> true, _ -> true, bulkRoom, bulkRoom),
            Admission.MOST_BYTES,
            0);
    writes.forEach(write -> head += write.batch().getCount());
    writes.forEach(write -> backlog.applied(head, write.batch().getCount(), 0));
    return writes.stream().map(write -> write.request().getSource()).toList();
  }

  @Test
  void takedownsGoFirstThenSourcesInTurnThenBulk() {
    offer("file", true, 10, 0);
    offer("views", false, 10, 0);
    offer("views", false, 10, 0);
    offer("catalog", false, 10, 0);
    offer("moderation", false, 1, 1);
    assertThat(take(true, 100)).containsExactly("moderation", "views", "catalog", "views", "file");
  }

  @Test
  void owedValuesPassAShutShardUpToTheirShare() {
    Batch values =
        Batch.newBuilder().setCount(10).setChanges(ByteString.copyFrom(new byte[600_000])).build();
    WriteRequest payment =
        WriteRequest.newBuilder().setSource("captions").setPaysDebts(true).setBatch(values).build();
    offer("texts", false, 5000, 0);
    admission.offer(payment, IndexWork.NONE, 0);
    assertThat(take(false, 0)).containsExactly("captions");

    admission.offer(payment, IndexWork.NONE, 0);
    assertThat(take(false, 0)).isEmpty();
    assertThat(take(true, 0)).containsExactly("texts", "captions");
  }

  @Test
  void aTakedownPassesTheSourceThatHasFilledTheBacklog() {
    offer("views", false, 5000, 0);
    take(true, 0);
    CompletableFuture<WriteReply> views = offer("views", false, 10, 0);
    offer("moderation", false, 1, 1);
    assertThat(take(false, 0)).containsExactly("moderation");
    admission.expire(StagingMethods.LIVE_WAIT.toNanos() + 1);
    assertThat(views.join().getThrottled()).isNotEmpty();
    assertThat(take(true, 0)).isEmpty();
  }

  @Test
  void urgentWritesPastTheirShareOfTheBacklogTakeTurnsWithLiveOnes() {
    offer("uploads", false, 5000, 5000);
    assertThat(take(false, 0)).containsExactly("uploads");

    offer("uploads", false, 100, 100);
    offer("purge", false, 100, 100);
    assertThat(take(false, 0)).containsExactly("purge");
    offer("uploads", false, 100, 100);
    offer("catalog", false, 10, 0);
    assertThat(take(true, 0)).containsExactly("uploads", "catalog", "uploads");

    offer("uploads", false, 100, 100);
    assertThat(take(false, 0)).isEmpty();
    backlog.cutIs(5000, 0);
    assertThat(take(false, 0)).containsExactly("uploads");
  }

  @Test
  void anyNumberOfLightSourcesAddAtMostHalfToTheBacklog() {
    offer("flood", false, 2000, 0);
    take(true, 0);
    int passed = 0;
    for (int source = 0; source < 2000; source++) {
      offer("light " + source, false, 2, 0);
      passed += 2 * take(false, 0).size();
      admission.answerAll(Admission.throttled("busy"));
    }

    assertThat(passed).isBetween(500, 1000);
  }

  @Test
  void bulkRowsWaitOutsideTheirWindow() {
    for (int i = 0; i < 5; i++) {
      offer("file", true, 100, 0);
    }
    assertThat(take(true, 0)).isEmpty();
    assertThat(take(true, 200)).hasSize(2);
    assertThat(take(true, 1000)).hasSize(3);
  }

  @Test
  void noEntryPassesTheLimitOfTheLog() {
    offer("catalog", false, 900_000, 0);
    offer("restore", true, 7_900_000, 0);
    CompletableFuture<WriteReply> tooLarge = offer("other", false, 8 << 20, 0);

    assertThat(take(true, 1)).containsExactly("catalog");
    assertThat(take(true, 1)).containsExactly("restore");
    assertThat(tooLarge.resultNow().getThrottled()).startsWith("no log entry can hold");
  }

  @Test
  void aFloodFromOneSourceLeavesRoomForAnother() {
    offer("views", false, 900, 0);
    assertThat(offer("views", false, 900, 0).join().getThrottled()).isNotEmpty();
    assertThat(offer("catalog", false, 400, 0)).isNotDone();
  }

  @Test
  void aWriteThatWaitsOnlyForASlowCommitIsNotThrottledSoon() {
    CompletableFuture<WriteReply> reply = offer("catalog", false, 400, 0);
    admission.expire(Duration.ofSeconds(1).toNanos());
    assertThat(reply).isNotDone();
    admission.expire(Duration.ofMillis(1300).toNanos());
    assertThat(reply.join().getThrottled()).isNotEmpty();
  }
}
