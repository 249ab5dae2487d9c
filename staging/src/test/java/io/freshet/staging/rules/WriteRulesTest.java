package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.TOKENS;
import static io.freshet.staging.Fixtures.once;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.json.FieldsReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteRulesTest {
  private final Item item = new Item();

  private record Write(Change change, boolean bulk) {}

  @Property(tries = 2000, seed = "20270105")
  void anyOrderAndDuplicationOfVersionedWritesGivesTheSameRow(@ForAll long seed) {
    Random random = new Random(seed);
    List<Write> writes = new ArrayList<>();
    for (int i = random.nextInt(1, 14); i > 0; i--) {
      int group = random.nextInt(2);
      int version = random.nextInt(1, 6);
      writes.add(
          switch (random.nextInt(20)) {
            case 0 -> new Write(new Change.Delete(A, CATALOG, Version.of(6)), false);
            case 1, 2, 3, 4 -> new Write(new Change.Announce(A, group, Version.of(version)), false);
            case 5, 6, 7, 8, 9 -> new Write(put(group, version, "bulk " + version), true);
            default -> new Write(put(group, version, "stream " + version), false);
          });
    }
    List<Object> inOrder = valuesAfter(writes);
    for (int round = 0; round < 5; round++) {
      List<Write> mixed = new ArrayList<>(writes);
      writes.stream().filter(_ -> random.nextBoolean()).forEach(mixed::add);
      Collections.shuffle(mixed, random);
      assertThat(valuesAfter(mixed)).isEqualTo(inOrder);
    }
  }

  private List<Object> valuesAfter(List<Write> writes) {
    item.row = Row.EMPTY;
    writes.forEach(write -> item.decide(write.change(), write.bulk()));
    List<Object> values = new ArrayList<>();
    values.add(item.row.deletedAt());
    for (Cell cell : List.of(item.row.cell(CATALOG), item.row.cell(MODERATION))) {
      values.addAll(Arrays.asList(cell.sourceVersion(), cell.owed(), cell.fields()));
    }
    return values;
  }

  @Test
  void aPutAppliesOnlyAboveTheStoredVersion() {
    assertThat(item.live(put(CATALOG, 7, "rye"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(CATALOG, 7, "rye"))).isEqualTo(Outcome.DUPLICATE);
    assertThat(item.live(put(CATALOG, 6, "old"))).isEqualTo(Outcome.SUPERSEDED);
    WriteRules.Decision clash = item.decide(put(CATALOG, 7, "spelt"), false);
    assertThat(clash.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(clash.current()).isEqualTo(Fields.of("rye"));
  }

  @Test
  void bulkLoadCannotReplaceANewerOrEqualStreamValue() {
    assertThat(item.bulk(put(CATALOG, 7, "from the file"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(CATALOG, 7, "from the stream"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.bulk(put(CATALOG, 7, "from the file"))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.bulk(put(CATALOG, 6, "older"))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.row.cell(CATALOG).fields()).isEqualTo(Fields.of("from the stream"));
  }

  @Test
  void anAnnouncedVersionStaysOwedUntilAValueReachesIt() {
    assertThat(item.live(new Change.Announce(A, MODERATION, Version.of(9))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.live(new Change.Announce(A, MODERATION, Version.of(8))))
        .isEqualTo(Outcome.SUPERSEDED);
    item.live(put(MODERATION, 8, "ok"));
    assertThat(item.row.cell(MODERATION).owed()).isEqualTo(Version.of(9));
    item.live(put(MODERATION, 9, "taken_down"));
    assertThat(item.row.cell(MODERATION).owed()).isNull();
  }

  @Test
  void aDeletedItemTakesNoWriteFromAnySource() {
    item.live(put(CATALOG, 7, "rye"));
    assertThat(item.live(new Change.Delete(A, CATALOG, Version.of(7))))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(new Change.Delete(A, CATALOG, Version.of(8)))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(CATALOG, 99, "back"))).isEqualTo(Outcome.DELETED);
    assertThat(item.bulk(put(MODERATION, 99, "ok"))).isEqualTo(Outcome.DELETED);
    assertThat(item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1))))
        .isEqualTo(Outcome.DELETED);
  }

  @Test
  void expectAddAndPatchCountVersionsUp() {
    assertThat(item.live(new Change.Expect(A, ENGAGEMENT, Version.of(1), Fields.of(5L), null)))
        .isEqualTo(Outcome.CONFLICT);
    assertThat(item.live(new Change.Expect(A, ENGAGEMENT, null, Fields.of(5L, "new"), null)))
        .isEqualTo(Outcome.APPLIED);
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(2L), once(1)));
    item.live(new Change.Patch(A, ENGAGEMENT, Fields.of(null, Fields.Marker.CLEAR), once(2)));
    assertThat(item.live(new Change.Add(A, ENGAGEMENT, Fields.of(Long.MAX_VALUE), once(3))))
        .isEqualTo(Outcome.INVALID);
    WriteRules.Decision late =
        item.decide(new Change.Expect(A, ENGAGEMENT, Version.of(1), Fields.of(6L), null), false);
    assertThat(late.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(late.version()).isEqualTo(Version.of(3));
    assertThat(late.current()).isEqualTo(Fields.of(7L));
  }

  @Test
  void anAsOfRowLosesToLaterWritesAndLaterFences() {
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)));
    long early = item.sequence;
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(2)));
    long middle = item.sequence;
    item.live(put(MODERATION, 1, "ok"));
    long late = item.sequence;
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, early, Fields.of(10L))))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, late, Fields.of(30L))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, late, Fields.of(30L))))
        .isEqualTo(Outcome.DUPLICATE);
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, middle, Fields.of(20L))))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, item.sequence + 1, Fields.of(40L))))
        .isEqualTo(Outcome.INVALID);
    assertThat(item.row.cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(30L));
  }

  @Test
  void aGroupTakesOnlyItsOwnKindOfWrite() {
    assertThat(item.live(put(ENGAGEMENT, 1, 1L))).isEqualTo(Outcome.INVALID);
    assertThat(item.live(new Change.Patch(A, CATALOG, Fields.of("rye"), once(1))))
        .isEqualTo(Outcome.INVALID);
    assertThat(item.live(new Change.Announce(A, TOKENS, Version.of(1)))).isEqualTo(Outcome.INVALID);
    assertThat(item.row).isEqualTo(Row.EMPTY);
  }

  @Test
  void aSlowResultForAnOldInputLoses() {
    item.live(put(CATALOG, 7, "rye"));
    item.live(put(CATALOG, 8, "spelt"));
    item.live(put(CATALOG, 9, "spelt", "only the description changed"));
    assertThat(item.row.cell(TOKENS).owed()).isEqualTo(Version.of(8, 0));
    assertThat(item.live(new Change.Put(A, TOKENS, Version.of(7, 0), Fields.of("rye"))))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(new Change.Put(A, TOKENS, Version.of(8, 0), Fields.of("spelt"))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.row.cell(TOKENS).owed()).isNull();
  }

  @Test
  void aStreamValueThatWinsATieIsDerivedAgain() {
    item.bulk(put(CATALOG, 7, "from the file"));
    item.live(new Change.Put(A, TOKENS, Version.of(7, 0), Fields.of("file")));
    item.live(put(CATALOG, 7, "from the stream"));
    assertThat(item.row.cell(TOKENS).owed())
        .isGreaterThan(Version.of(7, 0))
        .isLessThan(Version.of(8, 0));
  }

  @Test
  void anAmendmentNeedsACurrentValueToKeepFieldsFrom() {
    Change amend =
        new Change.Amend(A, CATALOG, Version.of(9), Fields.of("spelt", Fields.Marker.KEEP));
    assertThat(item.live(amend)).isEqualTo(Outcome.CONFLICT);
    item.live(put(CATALOG, 7, "rye", "old"));
    item.live(new Change.Announce(A, CATALOG, Version.of(8)));
    assertThat(item.live(amend)).isEqualTo(Outcome.CONFLICT);
    item.live(put(CATALOG, 8, "rye", "long text"));
    assertThat(item.live(amend)).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(amend)).isEqualTo(Outcome.DUPLICATE);
    assertThat(item.row.cell(CATALOG).fields()).isEqualTo(Fields.of("spelt", "long text"));
  }

  @Test
  void streamThatWinsATieIsServedAtAHigherVersionIfItChangesTheValue() {
    item.bulk(put(CATALOG, 5, "from the file"));
    item.bulk(put(MODERATION, 5, "ok"));
    item.live(put(CATALOG, 5, "from the stream"));
    item.live(put(MODERATION, 5, "ok"));
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(5, 1));
    assertThat(item.cell(MODERATION).version()).isEqualTo(Version.of(5));
  }

  @Test
  void mergeGrowsNoGroupPastItsLimitButMayShrinkOneThatIs() {
    String half = "x".repeat(FieldsReader.MAX_GROUP_BYTES / 2);
    item.live(put(CATALOG, 1, half));
    Fields more = Fields.of(Fields.Marker.KEEP, half);
    assertThat(item.live(new Change.Amend(A, CATALOG, Version.of(2), more)))
        .isEqualTo(Outcome.INVALID);

    item.live(new Change.Patch(A, ENGAGEMENT, Fields.of(half), once(1)));
    Change grow = new Change.Patch(A, ENGAGEMENT, Fields.of(null, half + "xx"), once(2));
    assertThat(item.decide(grow, false).reason()).contains("at most 2097152 bytes");
    item.edition = Edition.WITHOUT_PLACES;
    assertThat(item.live(grow)).isEqualTo(Outcome.APPLIED);
    item.edition = Edition.CURRENT;
    assertThat(item.live(new Change.Patch(A, ENGAGEMENT, Fields.of(null, half), once(3))))
        .isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @EnumSource(Edition.class)
  void versionThatCannotRiseIsAnAnswerAndNoFailure(Edition edition) {
    item.edition = edition;
    item.bulk(new Change.Restore(A, ENGAGEMENT, Version.of(Long.MAX_VALUE), Fields.of(1L)));
    assertThat(item.live(new Change.Patch(A, ENGAGEMENT, Fields.of(2L), once(1))))
        .isEqualTo(Outcome.INVALID);
  }

  @Test
  void twoRowsUnderOneFenceConflictSoThatNoResendUndoesTheLater() {
    Change first = new Change.AsOf(A, ENGAGEMENT, 0, Fields.of(100L));
    assertThat(item.bulk(first)).isEqualTo(Outcome.APPLIED);
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, 0, Fields.of(200L))))
        .isEqualTo(Outcome.CONFLICT);
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, 1, Fields.of(200L))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.bulk(first)).isEqualTo(Outcome.SUPERSEDED);
  }

  @Test
  void itemWithoutItsInputsIsDerivedOnce() {
    item.live(put(CATALOG, 1, null, "no title"));
    assertThat(item.cell(TOKENS).owed()).isEqualTo(Version.of(1, 0));
    item.live(put(CATALOG, 2, null, "still none"));
    assertThat(item.cell(TOKENS).owed()).isEqualTo(Version.of(1, 0));
  }
}
