package io.freshet.staging.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.VersionUnit;
import io.freshet.model.config.Configuration;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VersionUnitsTest {
  private static final ItemId A = ItemId.of("a");
  private static final long DAY = 20_513;
  private static final Version MILLIS = Version.of(TimeUnit.DAYS.toMillis(DAY));
  private static final Version MICROS = Version.of(TimeUnit.DAYS.toMicros(DAY));

  private static Configuration configuration(String setting) {
    return Configuration.parse(
        "{owner: catalog, groups: {catalog: {%s fields: {title: text}}}}".formatted(setting));
  }

  private static Change put(Version version) {
    return new Change.Put(A, 0, version, Fields.of("title"));
  }

  @ParameterizedTest
  @EnumSource(names = "MICROSECONDS", mode = EnumSource.Mode.EXCLUDE)
  void writeInAnotherUnitNeitherWinsNorLoses(VersionUnit unit) {
    Version count = Version.of(TimeUnit.valueOf(unit.name()).convert(DAY, TimeUnit.DAYS));
    Item item = new Item();
    item.live(put(count));
    assertThat(item.decide(put(MICROS), true).reason()).contains("version_unit: " + unit.label());

    item = new Item();
    item.live(put(MICROS));
    assertThat(item.live(put(count))).isEqualTo(Outcome.INVALID);
    assertThat(item.live(new Change.Delete(A, 0, count))).isEqualTo(Outcome.INVALID);
  }

  @Test
  void correctionMendsAVersionInTheWrongUnit() {
    Item item = new Item();
    item.bulk(put(MICROS));
    assertThat(item.bulk(new Change.Correct(A, 0, MILLIS, Fields.of("right"), item.sequence, null)))
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void lifeInAnotherUnitEndsNoItem() {
    Item item = new Item();
    item.live(put(Version.of(1)).in(new Life(MILLIS)));
    assertThat(item.bulk(put(Version.of(1)).in(new Life(MICROS)))).isEqualTo(Outcome.INVALID);
  }

  @ParameterizedTest
  @EnumSource(names = "MICROSECONDS", mode = EnumSource.Mode.EXCLUDE)
  void conversionAtAnyMomentChangesNoOutcomeAndLetsNoReadGoBack(VersionUnit unit) {
    Configuration before = configuration("");
    Configuration after = configuration("version_unit: " + unit.label() + ",");
    long first = TimeUnit.valueOf(unit.name()).convert(DAY, TimeUnit.DAYS);
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      Item kept = new Item();
      Item converted = new Item();
      kept.configuration = before;
      int convertsAt = random.nextInt(11);
      for (int step = 0; step < 12; step++) {
        converted.configuration = step < convertsAt ? before : after;
        Version version = Version.of(first + step / 2 + random.nextInt(4));
        Fields value = Fields.of("title " + random.nextInt(2));
        Change.Versioned change =
            switch (random.nextInt(8)) {
              case 0 -> new Change.Delete(A, 0, version);
              case 1, 2 -> new Change.Create(A, 0, version, value);
              case 3 -> new Change.Announce(A, 0, version);
              default -> new Change.Put(A, 0, version, value);
            };
        boolean bulk = change instanceof Change.Put && random.nextBoolean();
        boolean isTime = step >= convertsAt && random.nextBoolean();
        Version shown = converted.cell(0).highestShown();

        assertThat(
                converted
                    .decide(isTime ? change.at(unit.toMicroseconds(version)) : change, bulk)
                    .outcome())
            .as("seed %d, step %d", seed, step)
            .isEqualTo(kept.decide(change, bulk).outcome());
        Cell cell = converted.cell(0);
        assertThat(cell.fields()).as("seed %d", seed).isEqualTo(kept.cell(0).fields());
        assertThat(cell.owed() == null).as("seed %d", seed).isEqualTo(kept.cell(0).owed() == null);
        assertThat(shown != null && shown.isAfter(cell.highestShown()))
            .as("seed %d", seed)
            .isFalse();
      }
    }
  }

  @Test
  void secondsAndMillisecondsAreRefusedWhereTheirSizesWouldMislead() {
    Version seconds = Version.of(1_790_000_000L);
    Version earlierMillis = Version.of(1_780_000_000_000L);
    Item item = new Item();
    item.live(put(seconds));
    assertThat(item.bulk(put(earlierMillis))).isEqualTo(Outcome.INVALID);

    assertThat(item.live(put(earlierMillis))).isEqualTo(Outcome.INVALID);
    assertThat(item.live(put(Version.of(1_790_000_001_000L)))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(seconds))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(put(Version.of(1_790_000_002L)))).isEqualTo(Outcome.INVALID);
  }
}
