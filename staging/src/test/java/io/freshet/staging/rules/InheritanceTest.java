package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.SUPERSEDED;
import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner's value that comes before the delete of the id's earlier item. */
class InheritanceTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            transcript: {fields: {words: text, speaker_id: keyword}}
            moderation: {fields: {state: keyword}, hide_when: {state: [taken_down]}}
            tokens:
              derive: {from: [transcript.words], url: "http://127.0.0.1:9/tokens"}
              fields: {tokens: keyword}
            speaker: {link: transcript.speaker_id, fields: {name: text}}
          """);
  private static final int CATALOG = 0;
  private static final int TRANSCRIPT = 1;
  private static final int MODERATION = 2;
  private static final int TOKENS = 3;
  private static final int SPEAKER = 4;

  private final Item item = new Item();

  @BeforeEach
  void configure() {
    item.configuration = CONFIGURATION;
  }

  private Outcome delete(long version) {
    return item.live(new Change.Delete(A, CATALOG, Version.of(version)));
  }

  private void oldItem() {
    item.live(put(CATALOG, 4, "old"));
    item.live(put(TRANSCRIPT, 1, "private words", "s1"));
  }

  private void assertEnded() {
    for (int group : List.of(TRANSCRIPT, TOKENS, SPEAKER)) {
      assertThat(item.cell(group).latest()).isNull();
    }
  }

  @Test
  void valueBelowADebtEndsAlsoIfItsGroupIsAnnouncedAgain() {
    oldItem();
    item.live(new Change.Announce(A, TRANSCRIPT, Version.of(2)));
    item.bulk(put(CATALOG, 7, "new"));
    item.live(new Change.Announce(A, TRANSCRIPT, Version.of(10)));
    delete(6);

    assertThat(item.cell(TRANSCRIPT).version()).isNull();
    assertThat(item.cell(TRANSCRIPT).owed()).isEqualTo(Version.of(10));
    assertThat(item.live(put(TRANSCRIPT, 2, "more private words"))).isEqualTo(SUPERSEDED);
  }

  @Test
  void deleteThatAnImportOvertookStillEndsItsItem() {
    oldItem();
    item.live(put(MODERATION, 1, "taken_down"));
    item.bulk(put(CATALOG, 7, "new"));
    item.live(put(CATALOG, 5, "edited"));
    assertThat(delete(6)).isEqualTo(SUPERSEDED);
    item.live(new Change.Create(A, CATALOG, Version.of(7), Fields.of("new")));

    assertEnded();
    assertThat(item.cell(CATALOG).fields()).isEqualTo(Fields.of("new"));
    assertThat(item.cell(CATALOG).marks().inherited()).isEmpty();
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
    assertThat(item.live(put(TRANSCRIPT, 1, "private words", "s1"))).isEqualTo(SUPERSEDED);
    assertThat(item.live(put(TRANSCRIPT, 2, "new words"))).isEqualTo(APPLIED);
    delete(6);
    assertThat(item.cell(TRANSCRIPT).fields()).isEqualTo(Fields.of("new words"));
  }

  @Test
  void deleteEndsItsItemBehindAnyNumberOfImportsAndLookups() {
    item.bulk(put(CATALOG, 1, "old"));
    item.bulk(put(CATALOG, 4, "old"));
    item.bulk(put(TRANSCRIPT, 4, "private words", "s1"));
    item.bulk(put(CATALOG, 7, "new"));
    item.bulk(put(CATALOG, 8, "new"));
    item.live(new Change.Fetched(A, CATALOG, Version.of(9), Fields.of("new"), Version.of(2)));
    delete(3);
    assertThat(item.cell(TRANSCRIPT).version()).isEqualTo(Version.of(4));
    delete(6);
    assertEnded();
  }

  @Test
  void deleteThatTheAuditOvertookStillEndsItsItem() {
    oldItem();
    item.live(new Change.Found(A, CATALOG, Version.of(7), Fields.of("new"), item.sequence));
    delete(6);
    assertEnded();
  }

  @Test
  void firstImportLosesNothingToAStreamFromItsStart() {
    item.bulk(put(TRANSCRIPT, 1, "words"));
    item.bulk(put(CATALOG, 8, "imported"));
    item.live(put(CATALOG, 1, "of an earlier item"));
    delete(4);
    assertThat(item.cell(TRANSCRIPT).fields()).isEqualTo(Fields.of("words"));
  }

  @Test
  void groupOfTheSameExportStaysThoughItWasLoadedFirst() {
    oldItem();
    item.bulk(put(TRANSCRIPT, 7, "new words"));
    item.bulk(put(CATALOG, 7, "new"));
    delete(6);
    assertThat(item.cell(TRANSCRIPT).fields()).isEqualTo(Fields.of("new words"));
  }

  @Test
  void bulkValueThatStagingNumberedEndsWhereverItsCountLies() {
    item.configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text}}
              notes: {versions: staging, fields: {note: text}}
            """);
    int notes = 1;
    item.live(put(CATALOG, 1, "old"));
    for (int count = 1; count <= 3; count++) {
      item.bulk(new Change.AsOf(A, notes, item.sequence, Fields.of("private " + count)));
    }
    assertThat(item.cell(notes).version()).isEqualTo(Version.of(3));
    item.bulk(put(CATALOG, 3, "new"));
    delete(2);
    assertThat(item.cell(notes).latest()).isNull();
  }

  @Test
  void versionThatWasAnnouncedSinceStaysOwed() {
    oldItem();
    item.bulk(put(CATALOG, 7, "new"));
    item.live(new Change.Announce(A, TRANSCRIPT, Version.of(2)));
    delete(6);
    assertThat(item.cell(TRANSCRIPT).version()).isNull();
    assertThat(item.cell(TRANSCRIPT).owed()).isEqualTo(Version.of(2));
    assertThat(item.live(put(TRANSCRIPT, 2, "new words"))).isEqualTo(APPLIED);
  }

  /** A split, like a restore, gives all of a row's cells other sequences. */
  @Test
  void valueThatCameAfterALookupOutlastsTheDeleteAcrossASplit() {
    oldItem();
    item.live(new Change.Fetched(A, CATALOG, Version.of(7), Fields.of("new"), Version.of(5)));
    item.live(put(TRANSCRIPT, 2, "new words"));
    item.sequence++;
    item.row.cells().forEach(cell -> item.row = item.row.with(cell.at(item.sequence)));
    delete(6);
    assertThat(item.cell(TRANSCRIPT).fields()).isEqualTo(Fields.of("new words"));
  }

  @Test
  void deleteStillEndsItsItemAfterARestore() {
    oldItem();
    item.bulk(put(CATALOG, 7, "new"));
    Row saved = item.row;
    item.row = Row.EMPTY;
    for (Cell cell : List.of(saved.cell(CATALOG), saved.cell(TRANSCRIPT))) {
      byte[] block =
          new BlockWriter(CONFIGURATION).add(new Change.RestoreCell(A, cell, null)).finish();
      item.bulk(BlockReader.read(CONFIGURATION, block, Assertions::fail).getFirst());
    }
    delete(6);
    assertEnded();
  }
}
