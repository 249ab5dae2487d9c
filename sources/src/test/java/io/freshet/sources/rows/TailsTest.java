package io.freshet.sources.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sources.rows.Commit.Kind;
import io.freshet.sources.rows.Tails.Tail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each item was read at the time 0, and all times are in milliseconds. */
class TailsTest {
  private static final Commit EARLIER = new Commit("db", "6", 1000, 60, Kind.CHANGE);
  private static final Commit OWN = new Commit("db", "7", 1000, 70, Kind.CHANGE);
  private static final Commit LATER = new Commit("db", "8", 1000, 80, Kind.CHANGE);
  private static final Commit MARKED = new Commit("db", "7", 1000, 70, Kind.MARKED_CHANGE);

  @Test
  void lastTransactionIsOverAfterASecondOfSilence() {
    Tail quiet = tail(EARLIER, -9000, true);

    assertThat(passed(OWN, 900, tail(OWN, 0, false), quiet)).isFalse();
    assertThat(passed(OWN, 1000, tail(OWN, 0, false), quiet)).isTrue();
  }

  @Test
  void transactionGoesOnWhileAnyTableHasMoreOfIt() {
    assertThat(passed(OWN, 30_000, tail(OWN, 29_500, false), tail(EARLIER, -9000, true))).isFalse();
  }

  @Test
  void laterChangeEndsItOnceTheTakedownsHaveDrained() {
    assertThat(passed(OWN, 10, tail(LATER, 10, false), tail(EARLIER, -9000, true))).isTrue();
    assertThat(passed(OWN, 5000, tail(LATER, 10, false), tail(OWN, 4900, true))).isFalse();
    assertThat(passed(OWN, 5000, tail(LATER, 10, false), tail(EARLIER, 4900, true))).isFalse();
    assertThat(passed(OWN, 5000, tail(LATER, 4990, true))).isTrue();
  }

  @Test
  void otherConnectorsAndEarlierLogsShowNothing() {
    Commit foreign = new Commit("crm", "9", 2000, 90, Kind.CHANGE);
    Commit ofEarlierLog = new Commit("db", "9", -100_000, 90, Kind.CHANGE);

    assertThat(passed(OWN, 10, tail(foreign, 10, false), tail(ofEarlierLog, -9000, false)))
        .isFalse();
  }

  @Test
  void markedTransactionWaitsForItsEndThroughAStall() {
    Tail begin = tail(new Commit("", "7", 1000, 0, Kind.BEGIN), 0, false);
    Tail end = tail(new Commit("", "7", 1000, 0, Kind.END), 10, false);

    assertThat(new Tails(nanos(30_000), List.of(begin), true).havePassed(MARKED, 0)).isFalse();
    assertThat(new Tails(nanos(10), List.of(end), true).havePassed(MARKED, 0)).isTrue();
  }

  private static boolean passed(Commit commit, long millis, Tail... tails) {
    return new Tails(nanos(millis), List.of(tails), false).havePassed(commit, 0);
  }

  private static Tail tail(Commit commit, long movedAtMillis, boolean canHide) {
    return new Tail(commit, nanos(movedAtMillis), canHide);
  }

  private static long nanos(long millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}
