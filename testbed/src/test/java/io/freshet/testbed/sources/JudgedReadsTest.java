package io.freshet.testbed.sources;

import static io.freshet.testbed.sources.RowHistories.ITEMS;
import static io.freshet.testbed.sources.RowHistories.STATS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.sources.RowHistories.State;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JudgedReadsTest {
  /** A read is the item's stamp and that of its stats, which is -1 for pending and 0 for none. */
  @ParameterizedTest
  @CsvSource({
    "1/2 1/3 1/-1 4/5, true",
    "1/2 4/0 4/5, true",
    "1/3 1/2, false",
    "1/-1 1/3, false",
    "1/-1 4/0, false",
    "4/5 4/0, false",
    "4/5 4/-1, false",
    "4/5 1/-1, false",
    "4/5 0/0, false",
    "4/3, false"
  })
  void livesExcuseOnlyAnotherItemsRow(String reads, boolean areRight) {
    RowHistories histories = new RowHistories();
    histories.add(ITEMS, "a", Optional.of(new State(1, 1, false)));
    histories.add(STATS, "a", Optional.of(new State(1, 2, false)));
    histories.add(STATS, "a", Optional.of(new State(1, 3, false)));
    histories.add(STATS, "a", Optional.empty());
    histories.add(ITEMS, "a", Optional.empty());
    histories.add(ITEMS, "a", Optional.of(new State(4, 4, false)));
    histories.add(STATS, "a", Optional.of(new State(4, 5, false)));
    JudgedReads judged = new JudgedReads(histories, true, (_, _) -> Optional.empty());

    for (String read : reads.split(" ", -1)) {
      String[] shown = read.split("/", -1);
      Map<String, Long> stamps =
          new HashMap<>(Map.of(ITEMS, Long.valueOf(shown[0]), STATS, Long.valueOf(shown[1])));
      stamps.values().removeIf(stamp -> stamp == 0);
      judged.add("a", stamps);
    }

    assertThat(judged.wrongById().isEmpty()).isEqualTo(areRight);
  }

  /** Each row has the stamps 1 and 2, and the reader has seen all at one of them. */
  @ParameterizedTest
  @CsvSource({
    "items, true, 1, absent, true",
    "items, false, 1, absent, false",
    "items, false, 1, items, true",
    "items, false, 1, stats, false",
    "items, false, 1, items stats, false",
    "stats, true, 1, absent, false",
    "stats, false, 1, stats, true",
    "stats, false, 2, stats, false",
    "verdicts, false, 1, absent, true",
    "verdicts, false, 2, absent, false",
    "verdicts, false, 1, verdicts, false"
  })
  void doubtExcusesOnlyItsOwnRowUntilALaterStateIsSeen(
      String doubted, boolean hasDelete, long seen, String pending, boolean isRight) {
    RowHistories histories = new RowHistories();
    Map<String, Long> stamps = new HashMap<>();
    for (String table : RowHistories.TABLES) {
      histories.add(table, "a", Optional.of(new State(1, 1, false)));
      histories.add(table, "a", Optional.of(new State(1, 2, false)));
      stamps.put(table, seen);
    }
    JudgedReads.Doubt doubt = new JudgedReads.Doubt(1, hasDelete, 0);
    JudgedReads judged =
        new JudgedReads(
            histories, true, (table, _) -> Optional.of(doubt).filter(_ -> table.equals(doubted)));
    judged.add("a", Map.copyOf(stamps));

    stamps.replaceAll((table, stamp) -> pending.contains(table) ? JudgedReads.PENDING : stamp);
    judged.add("a", pending.equals("absent") ? Map.of() : stamps);

    assertThat(judged.wrongById().isEmpty()).isEqualTo(isRight);
  }

  @Test
  void onlyADeleteMayWithholdItsRowBeforeItHasWaited() {
    long notYet = Long.MAX_VALUE;
    assertThat(new JudgedReads.Doubt(1, false, notYet).mayWithhold()).isFalse();
    assertThat(new JudgedReads.Doubt(1, true, notYet).mayWithhold()).isTrue();
  }
}
