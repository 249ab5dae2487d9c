package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SourceRulesTest {
  private final Item item = new Item();

  private static Change withdraw(int group, long examined, @Nullable Version absentAt) {
    return new Change.Withdraw(A, group, Version.of(examined), absentAt);
  }

  private static Change found(long version, long readAfter) {
    return new Change.Found(A, CATALOG, Version.of(version), Fields.of("rye"), readAfter);
  }

  private Change correct(long version, String title, long replaces) {
    return new Change.Correct(
        A, CATALOG, Version.of(version), Fields.of(title), item.sequence, Version.of(replaces));
  }

  @Test
  void aWithdrawalEndsByALaterReadAndNeverByAResend() {
    item.live(put(CATALOG, 5, "rye"));
    long before = item.sequence;
    assertThat(item.live(withdraw(CATALOG, 4, null))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(withdraw(CATALOG, 5, null))).isEqualTo(Outcome.APPLIED);
    item.live(put(CATALOG, 5, "rye"));
    item.bulk(put(CATALOG, 5, "rye"));
    item.live(found(5, before));
    item.live(found(4, item.sequence));
    assertThat(item.cell(CATALOG).isWithdrawn()).isTrue();

    assertThat(item.live(found(5, item.sequence))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(withdraw(CATALOG, 5, null))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.cell(CATALOG).isWithdrawn()).isFalse();
  }

  @Test
  void aWithdrawalAtAVersionSettlesTheDebtAndEndsOnlyAboveIt() {
    item.live(put(CATALOG, 5, "rye"));
    item.live(new Change.Announce(A, CATALOG, Version.of(7)));
    item.live(withdraw(CATALOG, 5, Version.of(9)));
    assertThat(item.cell(CATALOG).owed()).isNull();
    assertThat(item.bulk(put(CATALOG, 8, "old export"))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(put(CATALOG, 10, "back"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(CATALOG).isWithdrawn()).isFalse();
  }

  @Test
  void aMissingRowEmptiesAnotherGroupButLiftsNoTakedown() {
    item.live(put(MODERATION, 1, "ok"));
    item.live(withdraw(MODERATION, 1, null));
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.EMPTY);
    item.live(put(MODERATION, 2, "taken_down"));
    item.live(withdraw(MODERATION, 2, Version.of(3)));
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
  }

  @Test
  void onlyAFieldAddedSinceCanBeFilledAtThePresentVersion() {
    item.live(put(CATALOG, 5, "rye"));
    item.configuration =
        CONFIGURATION
            .next(CONFIGURATION.yaml().replace("description: text", "description: text, n: long"))
            .next();
    assertThat(item.bulk(put(CATALOG, 5, "rye", "it was cleared", 7L)))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(put(CATALOG, 5, "spelt", null, 7L))).isEqualTo(Outcome.CONFLICT);
    assertThat(item.bulk(put(CATALOG, 5, "rye", null, 7L))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(CATALOG, 5, "rye"))).isEqualTo(Outcome.DUPLICATE);
    assertThat(item.live(put(CATALOG, 5, "rye", null, 8L))).isEqualTo(Outcome.CONFLICT);
    assertThat(item.cell(CATALOG).fields()).isEqualTo(Fields.of("rye", null, 7L));
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(5, 1));
    item.live(put(CATALOG, 6, "rye", null, 8L));
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(6));
  }

  @Test
  void aCorrectedFileReplacesABadOneAndItsResendUndoesNoLaterCorrection() {
    item.bulk(put(CATALOG, 5, "bad"));
    assertThat(item.bulk(put(CATALOG, 5, "better"))).isEqualTo(Outcome.CONFLICT);
    Change first = correct(5, "better", 5);
    assertThat(item.bulk(first)).isEqualTo(Outcome.APPLIED);
    assertThat(item.bulk(first)).isEqualTo(Outcome.DUPLICATE);
    item.bulk(correct(5, "best", 5));
    item.bulk(first);
    item.bulk(put(CATALOG, 5, "bad"));
    assertThat(item.cell(CATALOG).fields()).isEqualTo(Fields.of("best"));
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(5, 2));
  }

  @Test
  void aFreedGroupOwesWhatTheMistypedVersionKeptOut() {
    item.bulk(put(CATALOG, 999, "typo"));
    Change correction = correct(7, "file", 999);
    assertThat(item.live(put(CATALOG, 8, "stream"))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.bulk(correction)).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(CATALOG).owed()).isEqualTo(Version.of(8));
    assertThat(item.live(put(CATALOG, 8, "stream"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(999, 2));
  }

  @Test
  void onlyALiveCorrectionReplacesAStreamsValue() {
    item.live(put(CATALOG, 999, "typo"));
    assertThat(item.bulk(correct(7, "file", 999))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(correct(7, "right", 998))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(correct(7, "right", 999))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(CATALOG, 8, "next"))).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aConflictIsWithheldUntilItsLetterIsReplayed() {
    item.live(put(MODERATION, 5, "ok"));
    item.live(new Change.Withhold(A, MODERATION, Version.of(5), 1));
    item.live(put(MODERATION, 5, "ok"));
    assertThat(Holds.stampOf(item.cell(MODERATION))).isEqualTo(1);
    item.live(new Change.Replay((Change.Put) put(MODERATION, 5, "taken_down"), 1));
    assertThat(item.cell(MODERATION).owed()).isNull();
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
  }

  @Test
  void aReplayNeverLiftsALaterLettersHoldInEitherOrder() {
    Change replay = new Change.Replay((Change.Put) put(MODERATION, 7, "ok"), 1);
    Change later = new Change.Withhold(A, MODERATION, Version.of(5), 2);
    for (List<Change> order : List.of(List.of(replay, later), List.of(later, replay))) {
      Item raced = new Item();
      raced.live(put(MODERATION, 5, "ok"));
      raced.live(new Change.Withhold(A, MODERATION, Version.of(5), 1));
      order.forEach(raced::live);
      raced.live(new Change.Release(A, MODERATION, 1));
      assertThat(Holds.stampOf(raced.cell(MODERATION))).isEqualTo(2);
      raced.live(new Change.Release(A, MODERATION, 2));
      assertThat(raced.cell(MODERATION).owed()).isNull();
      assertThat(raced.cell(MODERATION).sourceVersion()).isEqualTo(Version.of(7));
    }
  }
}
