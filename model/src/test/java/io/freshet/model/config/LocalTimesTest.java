package io.freshet.model.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.json.ValueReader;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalTimesTest {
  private static final String PLAIN =
      """
      owner: catalog
      groups:
        catalog: {fields: {start: timestamp, end: timestamp, seen: timestamp, title: text}}
      serve: {from: catalog.start, until: catalog.end}
      """;

  private static String inZone(String zone) {
    return PLAIN.replace("timestamp", "{type: timestamp, time_zone: '" + zone + "'}");
  }

  private static Instant read(Configuration configuration, String field, String text) {
    return ValueReader.timestamp(text, configuration.group("catalog").field(field));
  }

  /** As a cluster at level 5 installs a text, and as its nodes then read it. */
  private static Configuration installed(Configuration next, Configuration present) {
    return Configuration.decode(ZonedBounds.notedIn(next, present).encode());
  }

  @ParameterizedTest
  @CsvSource({
    "start, 2026-07-01 09:30,       2026-07-01T16:30:00Z",
    "seen,  2026-01-01,             2026-01-01T08:00:00Z",
    "start, 2026-07-01T09:30Z,      2026-07-01T09:30:00Z",
    "start, 2026-07-01 09:30:00+02, 2026-07-01T07:30:00Z",
    "start, 2026-11-01 01:30,       2026-11-01T09:30:00Z",
    "end,   2026-11-01 01:30,       2026-11-01T08:30:00Z",
    "start, 2026-03-08 02:30,       2026-03-08T10:00:00Z",
    "end,   2026-03-08 02:30,       2026-03-08T10:00:00Z",
    "end,   9999-12-31 23:59:59,    9999-12-31T23:59:59.999999Z"
  })
  void timeWithoutAnOffsetIsInTheFieldsZone(String field, String text, Instant moment) {
    assertThat(read(Configuration.parse(inZone("America/Los_Angeles")), field, text))
        .isEqualTo(moment);
  }

  @Test
  void itemIsNeverServedWhileTheLocalClockIsOutsideItsTimes() {
    Random random = new Random(24);
    for (String name :
        List.of("America/Los_Angeles", "Europe/Paris", "Australia/Lord_Howe", "America/Havana")) {
      ZoneId zone = ZoneId.of(name);
      Configuration configuration = Configuration.parse(inZone(name));
      for (int run = 0; run < 2000; run++) {
        ZoneOffsetTransition change =
            zone.getRules()
                .nextTransition(
                    Instant.ofEpochSecond(random.nextLong(1_500_000_000, 1_900_000_000)));
        LocalDateTime bound = change.getDateTimeBefore().plusMinutes(random.nextInt(-150, 150));
        Instant now = change.getInstant().plusSeconds(60L * random.nextInt(-150, 150));
        boolean clockHasReachedIt = !LocalDateTime.ofInstant(now, zone).isBefore(bound);
        boolean hasStarted = !now.isBefore(read(configuration, "start", bound.toString()));
        boolean hasEnded = !now.isBefore(read(configuration, "end", bound.toString()));
        assertThat(!hasStarted || clockHasReachedIt).as("%s in %s", bound, name).isTrue();
        assertThat(hasEnded || !clockHasReachedIt).as("%s in %s", bound, name).isTrue();
        if (zone.getRules().getValidOffsets(bound).size() < 2) {
          assertThat(List.of(hasStarted, hasEnded)).containsOnly(clockHasReachedIt);
        }
      }
    }
  }

  @Test
  void newBoundRefusesATimeWithoutAZoneUntilItIsGivenOne() {
    Configuration first = installed(Configuration.parse(PLAIN), null);
    assertThatThrownBy(() -> read(first, "start", "2026-07-01 09:30"))
        .hasMessageContaining("start: {type: timestamp, time_zone");
    assertThat(read(first, "start", "2026-07-01T09:30Z"))
        .isEqualTo(read(first, "seen", "2026-07-01 09:30"));

    Configuration building =
        installed(first.next(PLAIN.replace("title: text", "title: keyword")).next(), first);
    Configuration rebuilt = installed(Transition.switchOver(building), building);
    assertThat(rebuilt.indexes())
        .hasSize(2)
        .allMatch(index -> ZonedBounds.needingZones(index).size() == 2);

    Plan zoned =
        first.next(
            PLAIN.replace("start: timestamp", "start: {type: timestamp, time_zone: Asia/Tokyo}"));
    assertThat(zoned.steps())
        .containsExactly(new Plan.Step("change time_zone of catalog.start", false));
    assertThat(read(installed(zoned.next(), first), "start", "2026-07-01 09:30"))
        .isEqualTo("2026-07-01T00:30:00Z");
  }

  @Test
  void boundOfAnEarlierReleaseGoesOnInUtcAndIsAskedAbout() {
    String fed = PLAIN + "sources: {events: {type: kafka, group: catalog}}\n";
    Configuration old = Configuration.decode(Configuration.parse(fed).encode());
    Configuration dropped =
        installed(old.next(fed.replace("from: catalog.start, ", "")).next(), old);
    Configuration back = installed(dropped.rollback().next(), dropped);
    assertThat(read(back, "start", "2026-07-01 09:30")).isEqualTo("2026-07-01T09:30:00Z");
    assertThat(ZonedBounds.problemsOf(back))
        .hasSize(2)
        .first()
        .asString()
        .contains("catalog.start", "time_zone");
    assertThat(ZonedBounds.problemsOf(back.next(fed.replace(PLAIN, inZone("UTC"))).next()))
        .isEmpty();
  }

  @Test
  void storedTimesAreNotMovedToAnotherZoneUnlessPostgresReadsThemAgain() {
    assertThatThrownBy(() -> Configuration.parse(PLAIN).next(inZone("Europe/Paris")))
        .hasMessageContaining("under a new name");
    String table = "sources: {db: {type: postgres, tables: [{table: t, group: catalog}]}}\n";
    assertThat(Configuration.parse(PLAIN + table).next(inZone("Europe/Paris") + table).steps())
        .hasSize(3);
    assertThatThrownBy(() -> Configuration.parse(inZone("PST")))
        .hasMessageContaining("is no time zone");
  }
}
