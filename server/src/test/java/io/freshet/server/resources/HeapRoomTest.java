package io.freshet.server.resources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapRoomTest {
  private static final long HEAP = 1L << 30;

  @Test
  void indexesThatSpendEveryAllowanceEndUpOutOfHeapAndLittleMore() {
    long items = 0;
    int seconds = 0;
    // The collector notices nothing meanwhile.
    while (new HeapRoom(HEAP, 0, items).pressure() < HeapRoom.OUT) {
      items += new HeapRoom(HEAP, 0, items).allowance(false).getGrowthBytes();
      assertThat(++seconds).isLessThan(30);
    }
    assertThat(items).isBetween(HEAP * 43 / 100, HEAP * 45 / 100);
  }

  @Test
  void copiesOfParentsLeaveHalfOfTheReserve() {
    long items = HEAP * 44 / 100;
    for (int second = 0; second < 100; second++) {
      items += new HeapRoom(HEAP, 0, items).allowance(true).getCopyBytes();
    }
    assertThat(items).isBetween(HEAP * 47 / 100, HEAP * 48 / 100);
    assertThat(new HeapRoom(HEAP, 0, items).allowance(true).getReserveIsSpent()).isFalse();
  }

  @Test
  void takedownsGoOnPastTheReserveUntilTheHeapIsAllButFull() {
    assertThat(
            new HeapRoom(HEAP, HEAP * 85 / 100, HEAP * 70 / 100).allowance(true).getTakedownBytes())
        .isBetween(HEAP / 1000, HEAP / 500);
    assertThat(
            new HeapRoom(HEAP, HEAP * 96 / 100, HEAP * 70 / 100).allowance(true).getTakedownBytes())
        .isZero();
    assertThat(new HeapRoom(HEAP, 0, HEAP * 86 / 100).allowance(true).getTakedownBytes()).isZero();
  }

  @Test
  void editsStopOnlyWhenItemsAreFarPastTheReserve() {
    assertThat(new HeapRoom(HEAP, HEAP * 94 / 100, HEAP * 54 / 100).allowance(true).getStopsEdits())
        .isFalse();
    assertThat(new HeapRoom(HEAP, 0, HEAP * 56 / 100).allowance(true).getStopsEdits()).isTrue();
  }

  @Test
  void aHeapThatOtherThingsFillGrantsLittle() {
    assertThat(new HeapRoom(HEAP, HEAP * 82 / 100, 0).allowance(false).getGrowthBytes())
        .isBetween(1L, HEAP / 90);
    assertThat(new HeapRoom(HEAP, HEAP * 82 / 100, 0).allowance(true).getGrowthBytes()).isZero();
  }
}
