package io.freshet.staging.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OvertakingTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final Configuration TIMED =
      Configuration.parse(
          """
          owner: catalog
          serve: {from: catalog.starts, until: catalog.ends}
          groups:
            catalog: {fields: {starts: timestamp, ends: timestamp}}
          """);

  @ParameterizedTest
  @CsvSource({"-60, 60, false", "30, 60, true", "-60, -1, true", "-60, 3, true"})
  void aTimeIsATakedownOnlyIfItHidesItsItemNowOrAtOnce(int from, int until, boolean isUrgent) {
    Fields times = Fields.of(NOW.plusSeconds(from), NOW.plusSeconds(until));
    Change put = new Change.Put(ItemId.of("a"), 0, Version.of(1), times);

    assertThat(Overtaking.isUrgent(TIMED, put, NOW.toEpochMilli())).isEqualTo(isUrgent);
  }

  @ParameterizedTest
  @CsvSource({"-60, 90, EDIT", "-60, 30, BAN", "-30, 60, BAN"})
  void aParentWhoseTimesNarrowIsSpreadAsABan(int from, int until, ParentChange expected) {
    assertThat(
            ParentChange.between(
                TIMED.schedule(),
                TIMED.group(0),
                row(-60, 60),
                row(from, until),
                _ -> Fields.EMPTY))
        .isEqualTo(expected);
  }

  private static Row row(int from, int until) {
    return Row.EMPTY.with(
        new Cell(
            0,
            1,
            Version.of(1),
            null,
            false,
            0,
            Fields.of(NOW.plusSeconds(from), NOW.plusSeconds(until))));
  }
}
