package io.freshet.client.rotation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A silent gateway never answers here, so whatever ends did not wait for a timeout. */
@Timeout(20)
class RotationTest {
  private record Reply(Verdict verdict) implements Answer {}

  private static final Reply ANSWERED = new Reply(Verdict.ANSWERED);

  private static IntFunction<CompletableFuture<Reply>> silentBelow(int firstAlive, Reply reply) {
    return gateway -> gateway < firstAlive ? new CompletableFuture<>() : completedFuture(reply);
  }

  private static Rotation rotation(int count, int firstAlive) {
    return new Rotation(count, (gateway, _) -> silentBelow(firstAlive, ANSWERED).apply(gateway));
  }

  @Test
  void bulkRowsAvoidAFullNodeUntilItsReportIsOldAndSearchesDoNot() throws InterruptedException {
    record Busy(Verdict verdict, String busyPercent) implements Answer {}
    AtomicLong now = new AtomicLong();
    Rotation rotation = new Rotation(3, now::get, (_, _) -> completedFuture(ANSWERED));
    List<Integer> asked = new ArrayList<>();
    IntFunction<CompletableFuture<Busy>> sender =
        gateway -> {
          asked.add(gateway);
          return completedFuture(
              new Busy(Verdict.ANSWERED, List.of("99", "60", "not a number").get(gateway)));
        };
    for (int request = 0; request < 6; request++) {
      rotation.send(Urgency.PATIENT, sender);
    }
    assertThat(asked).containsExactly(0, 1, 2, 2, 2, 2);

    asked.clear();
    rotation.send(Urgency.READ, sender);
    rotation.send(Urgency.READ, sender);
    rotation.send(Urgency.READ, sender);
    now.addAndGet(TimeUnit.MINUTES.toNanos(1));
    rotation.send(Urgency.PATIENT, sender);
    assertThat(asked).containsExactly(0, 1, 2, 0);
  }

  @Test
  void aRequestLeavesASilentZoneInOneMove() throws InterruptedException {
    Rotation.Result<Reply> sent =
        rotation(300, 100).send(Urgency.WRITE, silentBelow(100, ANSWERED));

    assertThat(sent.answer()).isEqualTo(ANSWERED);
    assertThat(sent.attempts()).as("the first, a spare and the move").isLessThanOrEqualTo(3);
  }

  /** The spare goes to the second, so only a move, which needs no timeout, can reach the third. */
  @ParameterizedTest
  @EnumSource(names = {"READ", "WRITE"})
  void aRequestPassesItsNextChoiceIfThatIsSilentToo(Urgency urgency) throws InterruptedException {
    Rotation.Result<Reply> sent = rotation(3, 2).send(urgency, silentBelow(2, ANSWERED));
    assertThat(sent.answer()).isEqualTo(ANSWERED);
  }

  @Test
  void aSilentGatewayIsNotAwaitedOnceTheOthersHaveAskedForARetry() throws InterruptedException {
    Reply unavailable = new Reply(Verdict.UNAVAILABLE);

    assertThat(rotation(3, 1).send(Urgency.WRITE, silentBelow(1, unavailable)).answer())
        .isEqualTo(unavailable);
  }

  @Test
  void aSlowAnswerFromALiveGatewayTroublesNoOther() throws InterruptedException {
    AtomicInteger othersAsked = new AtomicInteger();
    Rotation rotation =
        new Rotation(
            30,
            (gateway, _) -> {
              othersAsked.addAndGet(gateway == 0 ? 0 : 1);
              return completedFuture(ANSWERED);
            });

    Rotation.Result<Reply> sent =
        rotation.send(
            Urgency.PATIENT,
            _ ->
                new CompletableFuture<Reply>()
                    .completeOnTimeout(ANSWERED, 1300, TimeUnit.MILLISECONDS));

    assertThat(sent.attempts()).isOne();
    assertThat(othersAsked).hasValue(0);
  }
}
