package io.freshet.staging.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogTest {
  private static final Limits LIMITS = Limits.of(2, 1L << 31, 1);
  private static final int REQUEST = 64;
  private static final Duration ROUND = Duration.ofMillis(5);

  private final Backlog backlog = new Backlog(LIMITS, 0);
  private long nowNanos;
  private long head;
  private Set<Integer> dearKinds = Set.of();

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 20})
  void bulkRowsAddLittleToALiveWritesRoundWhateverTheyCost(int microsARow) {
    Duration round = Duration.ZERO;
    for (int each = 0; each < 200; each++) {
      write(false, 1, 1);
      round = ROUND.plusNanos(each == 0 ? 0 : 1000L * microsARow * fillWindow(REQUEST));
      release(round);
    }
    assertThat(round).isBetween(Duration.ofMillis(40), Duration.ofMillis(60));
  }

  @Test
  void loadThatIsAloneQueuesDeeperAfterALongTime() {
    assertThat(load(19, 20)).isBetween(Duration.ofMillis(350), Duration.ofMillis(450));
    assertThat(load(30, 20)).isBetween(Duration.ofMillis(1100), Duration.ofMillis(1300));
  }

  @Test
  void windowEndsAtWhatTheHeapHolds() {
    load(30, 1);
    assertThat(fillWindow(REQUEST)).isEqualTo(LIMITS.most());
  }

  @Test
  void textQueuesAsDeepAsOtherRowsOnlyInAFirstLoad() {
    dearKinds = Set.of(0);
    backlog.noteFirstLoad(true);
    assertThat(load(30, 20)).isBetween(Duration.ofMillis(1100), Duration.ofMillis(1300));

    backlog.noteFirstLoad(false);
    assertThat(fillWindow(REQUEST)).isLessThan(3L * LIMITS.dear());
  }

  @Test
  void windowShrinksWhenTheCutIsLate() {
    load(30, 1);
    for (int each = 0; each < 20; each++) {
      fillWindow(REQUEST);
      release(Duration.ofSeconds(3));
    }
    assertThat(fillWindow(REQUEST)).isLessThan(1000);
  }

  @Test
  void fullWindowOfALoadHoldsNoLiveWriteBack() {
    load(30, 1);
    fillWindow(REQUEST);
    nowNanos += Duration.ofSeconds(1).toNanos();

    assertThat(backlog.isStuck(nowNanos)).isFalse();
    assertThat(backlog.windowOf(Batch.getDefaultInstance()).fitsWhole(work(1000))).isTrue();
  }

  @Test
  void jobBesideLiveWritesDoesNotInheritTheWindowOfALoad() {
    load(30, 1);
    write(false, 1, 1);
    release(Duration.ofMillis(150));
    assertThat(fillWindow(REQUEST)).isLessThan(1000);
  }

  @Test
  void jobKeepsItsLeastRateOnAFleetWhoseRoundsAreAllLate() {
    write(false, 1, 1);
    release(ROUND);
    long rows = 0;
    for (int each = 0; each < 40; each++) {
      write(false, 1, 1);
      rows += fillWindow(REQUEST);
      release(Duration.ofMillis(250));
    }
    assertThat(rows / 10).as("a second").isGreaterThan(2000);
  }

  @Test
  void rowsThatChangeNothingTakeNoRoomAndEarnNone() {
    assertThat(fillWindow(1)).as("one of 64 changes its item").isGreaterThan(20_000);
    release(ROUND);
    assertThat(fillWindow(REQUEST)).isLessThan(1500);
  }

  @Test
  void everyChargeIsPaid() {
    Random random = new Random(1);
    for (int each = 0; each < 2000; each++) {
      int count = 1 + random.nextInt(300);
      write(random.nextBoolean(), count, random.nextInt(count + 1));
      nowNanos += random.nextInt(50_000_000);
      backlog.cutIs(head - random.nextInt(2000), nowNanos);
    }
    release(Duration.ofMinutes(1));
    release(Duration.ofMinutes(1));

    assertThat(backlog.lagNanos(nowNanos)).isZero();
    assertThat(backlog.windowOf(Batch.getDefaultInstance()).waiting()).isZero();
    assertThat(backlog.windowOf(Batch.newBuilder().setBulk(true).build()).waiting()).isZero();
    Batch floor = Batch.newBuilder().setCount(256).build();
    assertThat(backlog.floors().mayPass(new Sender("", Sender.Kind.ORDINARY), floor, true))
        .isTrue();
  }

  /** Gives the last round. */
  private Duration load(int seconds, int microsARow) {
    Duration round = Duration.ZERO;
    for (long end = nowNanos + Duration.ofSeconds(seconds).toNanos(); nowNanos < end; ) {
      round = ROUND.plusNanos(1000L * microsARow * fillWindow(REQUEST));
      release(round);
    }
    return round;
  }

  /** Takes requests of which so many rows apply until the window is full, and counts their rows. */
  private long fillWindow(int applying) {
    long rows = 0;
    for (; backlog.roomInAnEntry(Flow.BULK) > 0; rows += REQUEST) {
      write(true, REQUEST, applying);
    }
    return rows;
  }

  private void write(boolean bulk, int count, int applying) {
    Batch.Builder batch = Batch.newBuilder().setBulk(bulk).setCount(count);
    backlog.take(WriteRequest.newBuilder().setBatch(batch).build(), work(count), false, nowNanos);
    head += applying;
    backlog.applied(head, applying, 0);
  }

  private IndexWork work(int count) {
    Multiset<Integer> units = HashMultiset.create();
    units.add(0, count);
    return new IndexWork(units, dearKinds);
  }

  private void release(Duration after) {
    nowNanos += after.toNanos();
    backlog.cutIs(head, nowNanos);
  }
}
