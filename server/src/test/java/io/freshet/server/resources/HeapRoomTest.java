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
    assertThat(items).isBetween(HEAP * 39 / 100, HEAP * 41 / 100);
  }

  @Test
  void aHeapThatOtherThingsFillGrantsLittle() {
    assertThat(new HeapRoom(HEAP, HEAP * 82 / 100, 0).allowance(false).getGrowthBytes())
        .isBetween(1L, HEAP / 90);
    assertThat(new HeapRoom(HEAP, HEAP * 82 / 100, 0).allowance(true).getGrowthBytes()).isZero();
  }
}
