package io.freshet.testbed.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Life;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LifeCheckTest {
  private static final String ID = Life.id("r", 0);
  private static final String FIRST = "(catalog 1: rank 1)";
  private static final String NOTE = "(note 2: rank 2)";

  private final MadeUp history = new MadeUp();
  private long steps;

  @Test
  void theScriptSaysWhatIsServed() {
    assertThat(
            LongStream.of(1, 2, 3, 5, 8, 9, 13, 15).mapToObj(step -> Life.SCRIPT.served(ID, step)))
        .containsExactly(
            FIRST,
            FIRST + NOTE,
            "(catalog 3: pending)" + NOTE,
            "(catalog 5: rank 5)" + NOTE,
            "(catalog 8: rank 8)",
            "(catalog 8: rank 8)",
            "(catalog 12: rank 12)(ruling 13: rank 13)",
            "(catalog 15: rank 15)(ruling 13: rank 13)");
    assertThat(
            LongStream.of(0, 4, 6, 7, 10, 11, 12, 14)
                .mapToObj(step -> Life.SCRIPT.served(ID, step)))
        .containsOnly(Life.ABSENT);
  }

  @Test
  void findsAWithdrawalThatAResendUndid() {
    takeUpTo(4);
    shows(FIRST + NOTE, 0);
    shows(Life.ABSENT, 0);
    history.breaks(Promise.LIVES, () -> shows(FIRST + NOTE, 0));
  }

  @Test
  void findsAWithdrawalThatLostAGroup() {
    takeUpTo(5);
    history.breaks(Promise.LIVES, () -> shows("(catalog 5: rank 5)", 0));
  }

  @Test
  void findsANewItemWithTheOldOnesValue() {
    takeUpTo(8);
    history.breaks(Promise.LIVES, () -> shows("(catalog 8: rank 8)" + NOTE, 0));
  }

  @Test
  void findsANewItemThatEscapedItsTakedown() {
    takeUpTo(12);
    shows(Life.ABSENT, 12);
    history.breaks(Promise.LIVES, () -> shows("(catalog 12: rank 12)", 0));
  }

  @Test
  void findsANewItemThatIsMissingForItsOwnToken() {
    takeUpTo(8);
    shows(Life.ABSENT, 0);
    history.breaks(Promise.LIVES, () -> shows(Life.ABSENT, 8));
  }

  @Test
  void findsAPlainPutThatPassedATombstone() {
    takeUpTo(6);
    history.breaks(Promise.LIVES, () -> take("applied"));
  }

  @Test
  void findsAWithdrawalThatComesLate() {
    takeUpTo(3);
    history.pass(Duration.ofSeconds(6)).breaks(Promise.FRESH, () -> shows(FIRST + NOTE, 0));
  }

  private void takeUpTo(long last) {
    while (steps < last) {
      take(Life.SCRIPT.outcomes(steps + 1).iterator().next());
    }
  }

  private void take(String outcome) {
    long number = ++steps;
    history.add((start, end) -> new Event.Step(start, end, ID, number, List.of(outcome)));
  }

  private void shows(String shown, long awaited) {
    history.add(
        (start, end) -> new Event.Glimpse(0, start, end, Map.of(ID, shown), awaited, false));
  }
}
