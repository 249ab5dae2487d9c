package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectionsTest {
  private static final Change MISTYPED = put(MODERATION, 905, "ok");

  private final Item item = new Item();

  private Change correct(int group, long version, String value) {
    return new Change.Correct(A, group, Version.of(version), Fields.of(value), item.sequence, null);
  }

  private static Change at(long offset, Change change) {
    return Item.event(change, new Change.Place(1, offset));
  }

  private void correctAndTakeDown(Change mistyped) {
    item.live(mistyped);
    assertThat(item.live(correct(MODERATION, 5, "ok"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(MODERATION, 6, "taken_down"))).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aLateCopyUndoesNeitherItsCorrectionNorLaterWrites() {
    item.live(MISTYPED);
    item.live(correct(MODERATION, 5, "ok"));
    assertThat(item.live(MISTYPED)).isEqualTo(Outcome.CONFLICT);
    item.live(put(MODERATION, 6, "spam"));
    item.live(correct(MODERATION, 6, "taken_down"));
    assertThat(item.live(MISTYPED)).isEqualTo(Outcome.CONFLICT);
    assertThat(item.bulk(MISTYPED)).isEqualTo(Outcome.CONFLICT);
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
  }

  @Test
  void aSecondCorrectionDoesNotLetTheFirstMistakeReturn() {
    Change again = put(MODERATION, 806, "ok");
    item.live(at(3, MISTYPED));
    item.live(correct(MODERATION, 4, "ok"));
    correctAndTakeDown(again);

    for (Item each : List.of(item, item.restored())) {
      assertThat(each.live(at(3, MISTYPED))).isEqualTo(Outcome.SUPERSEDED);
      assertThat(each.live(MISTYPED)).isEqualTo(Outcome.CONFLICT);
      assertThat(each.live(again)).isEqualTo(Outcome.CONFLICT);
    }
  }

  @Test
  void aLateCopyOfAMistypedCorrectionConflictsButOneWithANewFenceApplies() {
    Change mistyped = correct(MODERATION, 905, "ok");
    correctAndTakeDown(mistyped);
    assertThat(item.live(mistyped)).isEqualTo(Outcome.CONFLICT);
    assertThat(item.live(correct(MODERATION, 905, "ok"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(MODERATION).marks().replaced()).isEmpty();
  }

  @Test
  void aLateCopyOfAMistypedCreationBringsNoDeletedItemBack() {
    Change mistyped = new Change.Create(A, CATALOG, Version.of(905), Fields.of("rye"), null);
    item.live(mistyped);
    item.live(correct(CATALOG, 5, "rye"));
    item.live(new Change.Delete(A, CATALOG, Version.of(6)));
    assertThat(item.live(mistyped)).isEqualTo(Outcome.CONFLICT);
    assertThat(item.row.isDeleted()).isTrue();
  }

  @Test
  void anEventThatIsReadAgainIsSupersededAndAnotherThatSaysTheSameConflicts() {
    correctAndTakeDown(at(3, MISTYPED));
    assertThat(item.live(at(3, MISTYPED))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(at(9, MISTYPED))).isEqualTo(Outcome.CONFLICT);

    item.live(at(9, new Change.Withhold(A, MODERATION, Version.of(905), 1)));
    assertThat(item.live(at(9, new Change.Replay((Change.Put) MISTYPED, 1))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("ok"));
  }

  @Test
  void aSourceThatReachesTheVersionWithOtherContentApplies() {
    correctAndTakeDown(MISTYPED);
    assertThat(item.live(put(MODERATION, 905, "spam"))).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void theNextVersionAppliesOnlyIfItChangesNoValue() {
    item.bulk(put(CATALOG, 6, "rye"));
    item.bulk(correct(CATALOG, 5, "rye"));
    assertThat(item.bulk(put(CATALOG, 6, "rye"))).isEqualTo(Outcome.APPLIED);

    correctAndTakeDown(put(MODERATION, 7, "ok"));
    assertThat(item.live(put(MODERATION, 7, "ok"))).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void aRowMadeAnewMayRepeatTheOldOnesVersions() {
    Change.Place old = new Change.Place(1, 1, 0, 1000, 10, 0);
    Change.Place anew = new Change.Place(1, 2, 0, 2000, 20, 0);
    item.live(Item.event(MISTYPED, old));
    item.live(
        Item.event(new Change.Create(A, MODERATION, Version.of(1), Fields.of("spam"), null), anew));
    assertThat(item.cell(MODERATION).sourceVersion()).isEqualTo(Version.of(1));
    assertThat(item.live(MISTYPED)).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void anEarlierEditionRemembersNothing() {
    item.edition = Edition.WITH_INPUTS_FOR_ROLLBACKS;
    correctAndTakeDown(MISTYPED);
    assertThat(item.live(MISTYPED)).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void theMarkIsStored() {
    for (Change mistyped : new Change[] {MISTYPED, at(3, put(MODERATION, 906, "ok"))}) {
      correctAndTakeDown(mistyped);
      Marks marks = item.cell(MODERATION).marks();
      ByteWriter out = new ByteWriter(32);
      marks.writeTo(out);
      assertThat(marks.replaced()).isNotEmpty();
      assertThat(Marks.readFrom(new ByteReader(out.toByteArray()))).isEqualTo(marks);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCopyStillConflictsAfterARestoreThatRenumbersTheFields(boolean wasCorrectedBy05) {
    String yaml =
        "{owner: a, groups: {a: {fields: {n: long}}, b: {fields: {%s}, hide_when: {state: down}}}}";
    Configuration first = Configuration.parse(yaml.formatted("state: keyword, by: keyword"));
    item.configuration = first;
    item.edition = wasCorrectedBy05 ? Edition.WITH_LIVES : Edition.CURRENT;
    item.live(put(1, 905, "ok"));
    item.live(correct(1, 5, "ok"));
    item.live(put(1, 6, "down"));

    Item restored = new Item();
    restored.configuration = Configuration.parse(yaml.formatted("by: keyword, state: keyword"));
    byte[] block =
        new BlockWriter(first).add(new Change.RestoreCell(A, item.cell(1), null)).finish();
    restored.bulk(BlockReader.read(restored.configuration, block, Assertions::fail).getFirst());

    assertThat(restored.live(new Change.Put(A, 1, Version.of(905), Fields.of(null, "ok"))))
        .isEqualTo(Outcome.CONFLICT);
    String other = wasCorrectedBy05 ? "down" : "fine";
    assertThat(restored.live(new Change.Put(A, 1, Version.of(905), Fields.of(null, other))))
        .isEqualTo(Outcome.APPLIED);
  }
}
