package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Sources;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What the connector adds to the order of a database's log: epochs, and waits behind snapshots. */
class LogOrderTest extends KafkaFixture {
  private static final String BY_LOG = "group: catalog, format: debezium";

  private void event(String op, String id, String title, long lsn, long millis) {
    send(
        0,
        "{'id':'" + id + "'}",
        "{'op':'%s','after':{'id':'%s','title':'%s'},'source':{'lsn':%d,'ts_ms':%d,'sequence':'[\\'%4$d\\']'}}"
            .formatted(op, id, title, lsn, millis));
  }

  @Test
  void moveOpensOneGapThoughItsRowsComeAcrossARestart() throws InterruptedException {
    start(BY_LOG);
    event("c", "a", "old", 9000, 1);
    event("c", "b", "old", 8000, 2);
    settle();
    assertThat(rig.gaps()).isEmpty();

    event("u", "a", "moved", 100, 3);
    rig.expect("a", "catalog", "{'title':'moved'}");
    restart(yaml(BY_LOG));
    event("u", "b", "moved", 200, 4);
    rig.expect("b", "catalog", "{'title':'moved'}");

    assertThat(rig.gaps()).singleElement().matches(gap -> !gap.accepted());
    assertThat(rig.sources.backups().epoch("events").orElseThrow().path("millis").asLong())
        .isEqualTo(3);
  }

  @Test
  void rowThatMovesToAnotherListedTableOpensNoGap() throws InterruptedException {
    start(BY_LOG + ", tables: [eu, us]");
    String insert =
        "{'op':'c','after':{'id':'a','title':'%s'},'source':{'table':'%1$s','lsn':%d,'ts_ms':%d}}";
    send(0, null, insert.formatted("eu", 9000, 1));
    send(0, null, insert.formatted("us", 100, 2));
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'us'}");
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void changeBehindABlockingSnapshotWaitsAndIsNotLostInARestart() {
    start(BY_LOG);
    event("r", "a", "third", 100, 5001);
    event("r", "b", "first", 100, 5001);
    event("u", "a", "second", 200, 4001);
    event("u", "b", "second", 300, 5002);
    event("c", "other", "passes", 400, 5003);
    rig.expect("other", "catalog", "{'title':'passes'}");
    restart(yaml(BY_LOG));
    event("u", "a", "third", 500, 4002);
    settle();

    assertThat(rig.appliedTo("a")).noneMatch(change -> change.toString().contains("second"));
    assertThat(rig.shown("b", "catalog")).isEqualTo("{'title':'second'}");
  }

  @Test
  void changesThatFindNoRoomBehindASnapshotAreReadAgain() {
    start(BY_LOG);
    int rows = 150;
    String older = "older".repeat(20_000);
    for (int step = 0; step < 3; step++) {
      for (int row = 0; row < rows; row++) {
        switch (step) {
          case 0 -> event("r", "id" + row, "copied", 100, 5001);
          case 1 -> event("u", "id" + row, older, 200 + row, 4001);
          default -> event("u", "id" + row, "copied", 400 + row, 4002);
        }
      }
    }
    event("c", "other", "skipped at first", 600, 4003);
    settle();

    for (int row = 0; row < rows; row++) {
      assertThat(rig.appliedTo("id" + row)).noneMatch(each -> each.toString().contains("older"));
    }
    assertThat(rig.shown("other", "catalog")).isEqualTo("{'title':'skipped at first'}");
  }

  @Test
  void changeThatMayBeOlderThanASnapshotWaitsForALaterOneAndSaysSo() throws Exception {
    start(BY_LOG);
    event("r", "a", "copied", 100, 5001);
    event("u", "a", "doubtful", 200, 4001);
    Rig.eventually(() -> assertThat(rig.sources.status().join().toString()).contains("wait until"));
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'copied'}");

    send(
        1, null, "{'op':'c','after':{'id':'b','title':'later'},'source':{'lsn':300,'ts_ms':9000}}");
    rig.expect("b", "catalog", "{'title':'later'}");
    // Connect may have crashed before it wrote to the row's own partition, and may stay down.
    Thread.sleep(Duration.ofSeconds(23));
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    assertThat(rig.appliedTo("a")).noneMatch(change -> change.toString().contains("doubtful"));

    event("c", "c", "later", 400, 9001);
    rig.expect("a", "catalog", "{'title':'doubtful'}");
  }

  @Test
  void logBeatsAnotherWritersHigherVersionButItsCopiesDoNot() {
    start(BY_LOG);
    event("c", "a", "old", 100, 1);
    settle();
    rig.write(
        new Change.Put(
            ItemId.of("a"), rig.group("catalog"), Version.of(20270108), Fields.of("loaded")));
    event("c", "a", "old", 100, 1);
    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'loaded'}");

    event("u", "a", "new", 200, 2);
    rig.expect("a", "catalog", "{'title':'new'}");
  }

  @Test
  void timeIsAVersionAndTheLogBreaksItsTies() {
    start(BY_LOG + ", paths: {version: after.at}");
    change(0, "c", 1, "a", "'at':'1970-01-01T00:00:01.000002Z','title':'first'");
    change(0, "u", 2, "a", "'at':'1970-01-01T00:00:01.000002Z','title':'second'");
    change(0, "c", 1, "a", "'at':'1970-01-01T00:00:01.000002Z','title':'first'");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'second'}");
    assertThat(rig.cell("a", "catalog").sourceVersion()).isEqualTo(Version.of(1_000_002));
  }

  @Test
  void pathThatCannotBeAVersionIsRefusedUnlessItIsInForce() {
    Configuration byPos = Configuration.parse(yaml(BY_LOG + ", paths: {version: source.pos}"));

    assertThatThrownBy(Sources.admit(null, byPos)::join)
        .hasMessageContaining("leave the version out");
    Sources.admit(byPos, byPos).join();
  }
}
