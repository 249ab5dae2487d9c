package io.freshet.runtime.memory;

import static io.freshet.runtime.memory.HeapShare.LARGE_REPLIES;
import static io.freshet.runtime.memory.HeapShare.LIVE_WRITES;
import static io.freshet.runtime.memory.HeapShare.UNSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long HEAP = 1 << 30;
  private final AtomicLong clock = new AtomicLong();
  private final MemoryBudget budget = new MemoryBudget(HEAP, clock::get);
  private final List<String> dropped = new ArrayList<>();

  @Test
  void allThatCanBeHeldAtOnceFitsTheHeap() {
    assertThat(
            Stream.of(HeapShare.values())
                .filter(HeapShare::isOnHeap)
                .mapToLong(share -> share.sureOf(HEAP))
                .sum())
        .isLessThan(HEAP * 95 / 100);
  }

  @Test
  void floodsOfEveryKindShareAFifthOfTheHeapAndNoneIsShutOut() {
    for (HeapShare share :
        List.of(
            LARGE_REPLIES,
            LIVE_WRITES,
            HeapShare.BULK_WRITES,
            HeapShare.PARSED_SEARCHES,
            HeapShare.SMALL_REPLIES,
            HeapShare.REQUESTS,
            HeapShare.URGENT_WRITES)) {
      long taken = 0;
      while (budget.open().tryTake(share, 1 << 20)) {
        taken += 1 << 20;
      }
      assertThat(taken).isGreaterThanOrEqualTo(share.of(HEAP) / 4);
    }
    assertThat(budget.usedBytes()).isLessThan(HEAP / 5);
  }

  @Test
  void aFullShareRefusesUntilItsHolderCloses() {
    Reservation first = budget.open();
    assertThat(first.tryTake(LIVE_WRITES, 2 * LIVE_WRITES.of(HEAP))).as("alone").isTrue();
    assertThat(budget.open().tryTake(LIVE_WRITES, 1)).isFalse();
    first.close();
    assertThat(first.tryTake(LIVE_WRITES, 1)).as("closed").isFalse();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void repliesLikeOneJustRefusedAreRefusedBeforeTheirSizeIsKnown() {
    budget.open().holdForReply(LARGE_REPLIES.of(HEAP));
    Reservation first = budget.open();
    first.expectReply("long");
    assertThatThrownBy(() -> first.holdForReply(1 << 20)).isInstanceOf(OverloadedException.class);

    assertThatThrownBy(() -> budget.open().expectReply("long")).hasMessageContaining("85 MiB");
    assertThatCode(() -> budget.open().expectReply("short")).doesNotThrowAnyException();
    clock.addAndGet(1_000_000_000);
    assertThatCode(() -> budget.open().expectReply("long")).doesNotThrowAnyException();
  }

  @Test
  void aReaderIsChargedItsOwnDelaysAndNotTheNodes() {
    Reservation quick = half("quick", LIVE_WRITES);
    Reservation slow = half("slow", LIVE_WRITES);
    for (int piece = 0; piece < 3; piece++) {
      quick.clientRead(256 << 10);
      clock.addAndGet(800_000_000);
      slow.clientRead(256 << 10);
      clock.addAndGet(2_000_000_000);
      quick.awaitClient(() -> dropped.add("quick"));
      slow.awaitClient(() -> dropped.add("slow"));
    }
    assertThat(budget.open().tryTake(LIVE_WRITES, 1)).isTrue();
    assertThat(dropped).containsExactly("slow");
  }

  @Test
  void largePagesLeaveRoomForSmallOnes() {
    assertThat(budget.open().tryHoldForReply(LARGE_REPLIES.of(HEAP))).isTrue();
    assertThat(budget.open().tryHoldForReply(1 << 20)).isFalse();
    assertThat(budget.open().tryHoldForReply(20_000)).isTrue();
  }

  @Test
  void aStalledClientGivesWayAndOneThatKeepsPaceDoesNot() {
    Reservation steady = half("steady", LIVE_WRITES);
    half("stalled", LIVE_WRITES).clientMoved(100 << 20);
    assertThat(budget.open().tryTake(LIVE_WRITES, 1)).isFalse();
    for (int step = 0; step < 3; step++) {
      clock.addAndGet(Duration.ofMillis(500).toNanos());
      steady.clientMoved(1 << 20);
    }
    assertThat(budget.open().tryTake(LIVE_WRITES, 1)).isTrue();
    assertThat(budget.open().tryTake(LIVE_WRITES, LIVE_WRITES.of(HEAP) / 2)).isFalse();
    assertThat(dropped).containsExactly("stalled");
  }

  @Test
  void unsentBytesPushOutTheLongestWaiting() {
    half("first", UNSENT);
    half("second", UNSENT);
    budget.open().take(UNSENT, 1);
    assertThat(dropped).containsExactly("first");
    assertThat(budget.usedBytes()).isLessThan(UNSENT.of(HEAP));
  }

  private Reservation half(String name, HeapShare share) {
    Reservation reservation = budget.open();
    assertThat(reservation.tryTake(share, share.of(HEAP) / 2)).isTrue();
    reservation.awaitClient(() -> dropped.add(name));
    return reservation;
  }
}
