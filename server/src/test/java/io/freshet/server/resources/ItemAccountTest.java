package io.freshet.server.resources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ItemAccountTest {
  private static final long ROOM = 1L << 30;

  @Test
  void indexesThatSpendEveryAllowanceEndUpOutOfRoomAndLittleMore() {
    long held = 0;
    for (int second = 0; new ItemAccount(ROOM, held).share() < ItemAccount.OUT; second++) {
      held += new ItemAccount(ROOM, held).allowance(false).getGrowthBytes();
      assertThat(second).isLessThan(30);
    }
    assertThat(held).isBetween(percent(85), percent(86));
  }

  @Test
  void copiesOfParentsLeaveHalfOfTheReserve() {
    long held = percent(85);
    for (int second = 0; second < 100; second++) {
      held += new ItemAccount(ROOM, held).allowance(true).getCopyBytes();
    }
    assertThat(held).isBetween(percent(89), percent(90));
    assertThat(new ItemAccount(ROOM, held).allowance(true).getReserveIsSpent()).isFalse();
  }

  @Test
  void editsStopOnlyPastTheReserve() {
    assertThat(new ItemAccount(ROOM, percent(99)).allowance(true).getStopsEdits()).isFalse();
    assertThat(new ItemAccount(ROOM, percent(101)).allowance(true).getStopsEdits()).isTrue();
  }

  private static long percent(int share) {
    return ROOM * share / 100;
  }
}
