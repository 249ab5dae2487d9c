package io.freshet.testbed.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Correction;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Listing;
import io.freshet.testbed.faults.history.Script;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** As {@link LifeCheckTest}, for corrections and sweeps. */
class ScriptCheckTest {
  private static final String CORRECTED = Correction.id("r", 0);
  private static final String OWNER = "(catalog 1: rank 1)";
  private static final String STEADY = Listing.STEADY + 0;
  private static final String VANISHING = Listing.VANISHING + 0;

  private final MadeUp history = new MadeUp();

  @Test
  void aCorrectionIsServedAtAFurtherPart() {
    assertThat(
            LongStream.of(1, 3, 6, 7, 10, 12)
                .mapToObj(at -> Correction.SCRIPT.served(CORRECTED, at)))
        .containsExactly(
            OWNER + "(note 100: rank 1)",
            OWNER + "(note [100,1]: rank 2)",
            OWNER + "(note 150: rank 6)",
            OWNER + "(note [150,1]: rank 7)",
            OWNER + "(note [150,2]: rank 8)",
            OWNER + "(note 200: rank 12)");
  }

  @Test
  void findsAResendThatUndidACorrection() {
    takeUpTo(CORRECTED, 3);
    shows(CORRECTED, OWNER + "(note [100,1]: rank 2)");
    history.breaks(Promise.CORRECTIONS, () -> shows(CORRECTED, OWNER + "(note 100: rank 1)"));
  }

  @Test
  void findsACorrectionThatIsServedAtALowerVersion() {
    takeUpTo(CORRECTED, 7);
    history.breaks(Promise.CORRECTIONS, () -> shows(CORRECTED, OWNER + "(note 101: rank 7)"));
  }

  @Test
  void findsACorrectionInBulkThatBeatTheStream() {
    takeUpTo(CORRECTED, 8);
    history.breaks(Promise.CORRECTIONS, () -> take(CORRECTED, 9, "applied"));
  }

  @Test
  void findsASweepThatWithdrewARowOfTheTable() {
    takeUpTo(STEADY, 3);
    shows(VANISHING, Script.ABSENT);
    history.breaks(Promise.SWEEPS, () -> shows(STEADY, Script.ABSENT));
  }

  @Test
  void findsASweepThatWithdrewARowAfterItsReturn() {
    takeUpTo(VANISHING, 2);
    shows(VANISHING, "(rank 2, note 1)");
    history.breaks(Promise.SWEEPS, () -> shows(VANISHING, Script.ABSENT));
  }

  @Test
  void findsARowThatReturnedWithoutItsOtherGroup() {
    takeUpTo(VANISHING, 5);
    history.breaks(Promise.SWEEPS, () -> shows(VANISHING, "(rank 2, note )"));
  }

  private void takeUpTo(String id, long last) {
    for (long number = 1; number <= last; number++) {
      take(id, number, Script.of(id).outcomes(number).iterator().next());
    }
  }

  private void take(String id, long number, String outcome) {
    String writer = Script.of(id).writer(id);
    history.add((start, end) -> new Event.Step(start, end, writer, number, List.of(outcome)));
  }

  private void shows(String id, String shown) {
    history.add((start, end) -> new Event.Glimpse(0, start, end, Map.of(id, shown), 0, false));
  }
}
