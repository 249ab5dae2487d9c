package io.freshet.assembly;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.staging.rules.WriteRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is served while a group holds a value of the id's next item, or owes its first. */
class EarlyValuesTest {
  private static final ItemId ID = ItemId.of("a");

  private Configuration configuration;
  private Row row = Row.EMPTY;

  private void start(String groups) {
    configuration =
        Configuration.parse(
            "{owner: catalog, groups: {catalog: {fields: {title: text}}, " + groups + "}}");
    write(put(0, 1), 1);
  }

  private static Change.Put put(int group, long version) {
    return new Change.Put(ID, group, Version.of(version), Fields.of("harmless"));
  }

  private void write(Change change, long life) {
    WriteRules rules =
        new WriteRules(configuration, row, _ -> Fields.EMPTY, false, row.sequence() + 1);
    row = requireNonNullElse(rules.decide(change.in(new Life(Version.of(life)))).row(), row);
  }

  private Cell served(int group) {
    return new RecordBuilder(configuration).build(ID, row).row().cell(group);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "input: {fields: {x: keyword}, required: true}",
        "input: {fields: {x: keyword}}, judge: {link: input.x, fields: {y: keyword}, hide_when: {y: bad}}",
        "input: {fields: {x: keyword}}, judge: {derive: {from: [input.x]}, fields: {y: keyword}, hide_when: {y: bad}}"
      })
  void nextItemsValueNeverServesThisOne(String groups) {
    start(groups);
    write(put(1, 1), 2);
    Version owed = row.cell(2).owed();
    if (owed != null) {
      row = row.with(new Cell(2, row.sequence() + 1, owed, null, false, 1, Fields.of("good")));
    }
    assertThat(new RecordBuilder(configuration).whyHidden(row)).contains("next item");
  }

  @Test
  void nextItemsValueIsNotServedAsStale() {
    start("rank: {fields: {x: keyword}, serve_stale: true}");
    write(put(1, 1), 2);
    write(put(1, 2).asAnnouncement(), 2);
    assertThat(served(1).fields()).isNull();
    assertThat(served(1).owed()).isEqualTo(Version.of(2));
  }

  @Test
  void groupIsNotOwedBelowTheVersionAtWhichItWasPending() {
    start("input: {fields: {x: keyword}}, parent: {link: input.x, fields: {y: keyword}}");
    write(put(1, 7).asAnnouncement(), 1);
    Version pending = served(2).owed();
    write(put(1, 5), 1);
    write(put(1, 7), 1);
    assertThat(served(2).owed()).isGreaterThanOrEqualTo(pending);
  }
}
