package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.LogEvent;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a reload and its sweep do to a cell. */
class ReloadsTest {
  private final Item item = new Item();

  @Test
  void markDatesTheRowAndLeavesItsValueCorrectable() {
    item.bulk(put(MODERATION, 1, "wrong"));
    long fence = item.sequence;
    item.bulk(new Change.Seen(A, MODERATION));
    assertThat(item.cell(MODERATION).attestedAt()).isGreaterThan(fence);
    assertThat(item.cell(MODERATION).version()).isEqualTo(Version.of(1));
    assertThat(
            item.bulk(
                new Change.Correct(A, MODERATION, Version.of(1), Fields.of("right"), fence, null)))
        .isEqualTo(Outcome.APPLIED);
  }

  /** A position of 0 stands for a snapshot's row. The import saw a pardon that a gap has lost. */
  @ParameterizedTest
  @CsvSource({"POSITION, 0, 30", "POSITION, 10, 0", "COLUMN, 0, 30", "COLUMN, 10, 30"})
  void takedownThatIsRepeatedAfterAFenceOutlastsItsImport(
      LogEvent.Numbering numbering, long first, long second) {
    takeDown(numbering, 1, first);
    long fence = item.sequence;
    takeDown(numbering, 3, second);

    Version stored = requireNonNull(item.cell(MODERATION).sourceVersion());
    assertThat(item.live(new Change.Correct(A, MODERATION, stored, Fields.of("ok"), fence, null)))
        .isEqualTo(Outcome.CONFLICT);
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
  }

  private void takeDown(LogEvent.Numbering numbering, long offset, long position) {
    LogEvent.Kind kind = position == 0 ? LogEvent.Kind.INITIAL_ROW : LogEvent.Kind.UPDATE;
    item.live(
        new Change.Placed(
            put(MODERATION, numbering == LogEvent.Numbering.COLUMN ? 1 : 10 * offset, "taken_down"),
            new Change.Place(1, offset, 10_000 * offset, position),
            new LogEvent(kind, numbering, 10 * offset, 0, false, 0)));
  }

  @Test
  void markMakesNoRow() {
    item.bulk(new Change.Seen(A, CATALOG));
    assertThat(item.row).isEqualTo(Row.EMPTY);
  }

  @Test
  void markReachesWhatATombstoneKeeps() {
    item.live(put(MODERATION, 1, "approved"));
    item.live(new Change.Delete(A, CATALOG, Version.of(1)));
    long fence = item.sequence;
    item.bulk(new Change.Seen(A, MODERATION));
    assertThat(item.row.isDeleted()).isTrue();
    assertThat(item.cell(MODERATION).attestedAt()).isGreaterThan(fence);
  }

  @Test
  void withdrawalFromAGroupThatStagingNumbersYieldsOnlyToALaterExport() {
    item.bulk(new Change.AsOf(A, ENGAGEMENT, 0, Fields.of(5L)));
    long before = item.sequence;
    assertThat(item.bulk(new Change.Withdraw(A, ENGAGEMENT, Version.of(7), null)))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.bulk(new Change.Withdraw(A, ENGAGEMENT, Version.of(1), null)))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(ENGAGEMENT).fields()).isEqualTo(Fields.EMPTY);
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, before, Fields.of(5L))))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.cell(ENGAGEMENT).hasRow()).isFalse();
    item.bulk(new Change.AsOf(A, ENGAGEMENT, item.sequence, Fields.of(6L)));
    assertThat(item.cell(ENGAGEMENT).hasRow()).isTrue();
    assertThat(item.cell(ENGAGEMENT).version()).isEqualTo(Version.of(3));
  }
}
