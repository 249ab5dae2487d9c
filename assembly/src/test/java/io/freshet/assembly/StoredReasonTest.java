package io.freshet.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredReasonTest {
  private static final String YAML = "{owner: catalog, groups: {catalog: {fields: {year: %s}}}}";

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"text, long, 555", "text, long, it's 555", "double, long, 9007199254740555555"})
  void itNamesTheItemAndTheFieldButNoValue(String type, String next, String written) {
    Configuration first = Configuration.parse(YAML.formatted("keyword"));
    Configuration second =
        Transition.retire(Transition.switchOver(first.next(YAML.formatted(type)).next()));
    Configuration building = second.next(YAML.formatted(next)).next();
    Fields value = Fields.of(type.equals("text") ? "phone\n" + written : written);
    Misfits misfits = new Misfits(building, building.building());
    misfits.check(
        ItemId.of("v7"), Row.EMPTY.with(new Cell(0, 1, Version.of(1), null, false, 0, value)));
    String why = Misfits.describe(misfits.examples());

    assertThat(why).contains("555");
    assertThat(StoredReason.withoutValues(why))
        .contains("'v7', catalog.year")
        .doesNotContain("555");
  }
}
