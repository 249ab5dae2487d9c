package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import org.junit.jupiter.api.Test;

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
