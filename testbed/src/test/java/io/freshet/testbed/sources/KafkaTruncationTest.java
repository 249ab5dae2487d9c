package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.sources.DeadLetter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a truncation leaves is said, and pauses the source only once. */
class KafkaTruncationTest extends KafkaFixture {
  private static final String CATALOG =
      "group: catalog, format: debezium, paths: {version: source.lsn}";

  private int lsn;

  private void event(String op, String table, String id) {
    send(
        0,
        null,
        "{'op':'%s','after':{'id':'%s','title':null},'source':{'table':'%s','lsn':%d,'ts_ms':%4$d}}"
            .formatted(op, id, table, ++lsn));
  }

  private void truncate(String table) {
    send(
        0,
        null,
        "{'op':'t','source':{'table':'%s','lsn':%d,'ts_ms':%2$d}}".formatted(table, ++lsn));
    settle();
  }

  /** The only letter is the one that pauses nothing, and it names this row. */
  private void expectOnlySpared(String id) {
    assertThat(rig.letters("events"))
        .singleElement()
        .satisfies(letter -> assertThat(letter.position()).startsWith("spared:"))
        .satisfies(letter -> assertThat(letter.reason()).contains("'" + id + "'"));
    rig.expectState("events", "running", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"spam", "a reason that is too long to be kept in the row itself"})
  void takedownThatStandsIsALetter(String reason) {
    start(CATALOG.replace("catalog", "verdict"));
    change(0, "c", 1, "hidden", "'state':'taken_down','reason':'" + reason + "'");
    change(0, "c", 2, "limited", "'state':'limited','reason':'" + "x".repeat(100) + "'");
    send(0, null, "{'op':'t','source':{'lsn':3,'ts_ms':3}}");
    settle();

    assertThat(rig.shown("limited", "verdict")).isEqualTo("{}");
    assertThat(rig.shown("hidden", "verdict")).contains("taken_down");
    assertThat(rig.letters("events")).singleElement().asString().contains("hidden", "it stands");

    discard(rig.letters("events").getFirst());
    send(0, null, "{'op':'t','source':{'lsn':4,'ts_ms':4}}");
    settle();
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void idleTablePausesTheSourceOnce() {
    start(CATALOG);
    event("c", "idle", "kept");
    event("c", "nightly", "a");
    truncate("nightly");
    assertThat(rig.letters("events")).singleElement().asString().contains("renamed");
    discard(rig.letters("events").getFirst());
    restart(yaml(CATALOG));

    event("c", "nightly", "a");
    truncate("nightly");

    expectOnlySpared("kept");
    assertThat(rig.shown("a", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("kept", "catalog")).isEqualTo("{}");
  }

  @Test
  void tableThatWasWrittenBesideTheTruncatedOneNeverPausesTheSource() {
    start(CATALOG);
    event("c", "nightly", "a");
    event("c", "idle", "kept");
    for (int night = 0; night < 3; night++) {
      truncate("nightly");
      expectOnlySpared("kept");
      discard(rig.letters("events").getFirst());
      event("c", "nightly", "a");
    }
  }

  @Test
  void tableThatTookTheTruncatedOnesNameIsALetter() {
    start(CATALOG);
    event("c", "videos", "a");
    event("c", "videos_new", "copy");
    truncate("videos");
    rig.letters("events").forEach(this::discard);
    event("c", "videos", "later");
    truncate("videos");

    expectOnlySpared("copy");
  }

  @Test
  void rowsOfAFormerNameAreALetterAndGoWithATruncationUnderThatName() {
    start(CATALOG);
    event("c", "videos", "first");
    event("c", "films", "added");
    truncate("videos");
    expectOnlySpared("added");
    assertThat(rig.sources.replay("events", ALL, false).join().remaining()).isOne();
    assertThat(rig.shown("added", "catalog")).isEqualTo("{}");

    int truncated = lsn;
    event("c", "videos", "newer");
    event("c", "films", "of a new table");
    send(
        1,
        null,
        "{'op':'t','source':{'table':'films','lsn':%d,'ts_ms':%1$d}}".formatted(truncated));
    settle();

    assertThat(rig.shown("added", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("newer", "catalog")).isEqualTo("{}");
    assertThat(rig.shown("of a new table", "catalog")).isEqualTo("{}");
    expectOnlySpared("added");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardAfterResumeCancelsNoWithdrawal(boolean byPosition) {
    start(CATALOG);
    event("c", "videos", "old");
    event("c", "films", "a");
    truncate("films");
    DeadLetter question = rig.letters("events").getFirst();
    CompletableFuture<Void> gate = rig.holdBack(Change.Withdraw.class::isInstance);

    rig.sources.resume("events").join();
    DeadLetter.Selection which =
        byPosition ? new DeadLetter.Selection(question.position(), "", 1) : ALL;
    assertThat(rig.sources.discard("events", which).join().discarded()).isZero();
    gate.complete(null);

    rig.expect("old", "catalog", "withdrawn");
    rig.expectState("events", "running", "");
  }

  @Test
  void questionThatIsStillOpenOutlastsTheNextTruncation() {
    start(CATALOG);
    event("c", "videos", "old");
    event("c", "films", "a");
    truncate("films");
    truncate("films");

    rig.expectState("events", "paused", "renamed");
    rig.sources.resume("events").join();
    rig.expect("old", "catalog", "withdrawn");
  }

  @Test
  void tableThatGotItsNameBackIsAskedAboutIfARowWasSentUnderBoth() {
    start(CATALOG);
    event("c", "videos", "first");
    event("c", "videos", "edited");
    settle();
    event("u", "films", "edited");
    event("c", "films", "added");
    truncate("videos");

    assertThat(rig.letters("events")).singleElement().asString().contains("renamed");
    rig.sources.resume("events").join();
    rig.expect("edited", "catalog", "withdrawn");
    rig.expect("added", "catalog", "withdrawn");
  }
}
