package io.freshet.server.resources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.server.resources.ResourceWatch.Level;
import io.freshet.staging.room.ItemSlots;
import io.freshet.staging.wire.Claim;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ItemAccountTest {
  private static final long ROOM = 1L << 30;

  @Test
  void indexesThatFillEverySlotEndUpOutOfRoomAndLittleMore() {
    assertThat(filledUntil(0, Level.ENOUGH, ItemAccount.OUT)).isBetween(percent(85), percent(86));
  }

  @Test
  void slotsOfTheReserveEndBeforeEditsWouldStop() {
    assertThat(filledUntil(percent(85), Level.OUT, 0.95)).isBetween(percent(95), percent(96));
  }

  @ParameterizedTest
  @CsvSource({"94, CLAIM_VALUES", "96, CLAIM_RESERVE", "99, CLAIM_RESERVE", "101, CLAIM_EDITS"})
  void editsStopOnlyPastTheReserve(int share, Claim refused) {
    assertThat(new ItemAccount(ROOM, percent(share)).report(Level.OUT).getMemoryRefuses())
        .isEqualTo(refused);
  }

  private static long filledUntil(long from, Level level, double share) {
    long held = from;
    for (int second = 0; new ItemAccount(ROOM, held).share() < share; second++) {
      held += new ItemAccount(ROOM, held).report(level).getSlots() * (ROOM / ItemSlots.in(ROOM));
      assertThat(second).isLessThan(30);
    }
    return held;
  }

  private static long percent(int share) {
    return ROOM * share / 100;
  }
}
