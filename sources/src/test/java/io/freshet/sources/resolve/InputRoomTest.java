package io.freshet.sources.resolve;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.LifeVersion;
import io.freshet.model.Version;
import io.freshet.staging.Staging;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class InputRoomTest {
  private final InputRoom room = new InputRoom(2000);

  @Test
  void retriesThatFillTheirHalfLeaveRoomForFirstTries() {
    assertThat(room.tryTake(claim(600, 1))).isTrue();
    assertThat(room.tryTake(claim(600, 1))).isFalse();
    assertThat(room.tryTake(claim(600, 0))).isTrue();
  }

  @Test
  void inputLargerThanTheRoomGoesAlone() {
    assertThat(room.tryTake(claim(5000, 0))).isTrue();
    assertThat(room.tryTake(claim(1, 0))).isFalse();
    room.giveBack(claim(5000, 0));
    assertThat(room.tryTake(claim(1, 0))).isTrue();
  }

  private static Payer.Claim claim(int bytes, int tries) {
    Staging.Debt debt =
        new Staging.Debt(
            ItemId.of("a"), new LifeVersion(null, Version.of(1)), Fields.of("x".repeat(bytes)));
    return new Payer.Claim(debt, tries, Duration.ZERO, false, 0);
  }
}
