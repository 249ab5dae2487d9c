package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.runtime.level.Release;
import io.freshet.sources.DeadLetter;
import org.junit.jupiter.api.Test;

/** A topic whose schema says that its versions are times in milliseconds. */
class TimeVersionsTest extends KafkaFixture {
  private static final String SETTINGS = "group: verdict, paths: {version: at, fields: .}";
  private static final long MILLIS = 1_772_355_600_000L;

  private void sendAt(long millis, String id, String state) {
    send(
        0,
        id,
        ("{'schema':{'type':'struct','fields':[{'field':'at','type':'int64','name':'io.debezium.time.Timestamp'}]},"
                + "'payload':{'id':'%s','at':%d,'state':'%s'}}")
            .formatted(id, millis, state));
  }

  private Outcome put(long version, String id, String state) {
    return rig.write(
            new Change.Put(
                ItemId.of(id), rig.group("verdict"), Version.of(version), Fields.of(state)))
        .outcome();
  }

  @Test
  void newGroupCountsMicroseconds() {
    start(SETTINGS);
    sendAt(MILLIS + 1, "a", "taken_down");
    rig.expect("a", "verdict", "{'state':'taken_down'}");
    assertThat(put(MILLIS * 1000, "a", "exported")).isEqualTo(Outcome.SUPERSEDED);
    assertThat(put(MILLIS + 2, "a", "bare")).isEqualTo(Outcome.INVALID);

    Rig.eventually(() -> assertThat(rig.checkpoint("events")).isNotEmpty());
    restart(yaml(SETTINGS));
    sendAt(MILLIS + 2, "a", "later");
    rig.expect("a", "verdict", "{'state':'later'}");
  }

  @Test
  void sourceThatIsRenamedAfterTheUpgradeKeepsItsUnit() {
    rig = new Rig(yaml(SETTINGS), folder);
    rig.sources = rig.node.start(rig.staging, Release.LEVEL_06 - 1);
    sendAt(MILLIS, "a", "stored");
    rig.expect("a", "verdict", "{'state':'stored'}");

    restart(yaml(SETTINGS).replace("events:", "renamed:"));
    sendAt(MILLIS + 1, "a", "later");
    rig.expect("a", "verdict", "{'state':'later'}");
  }

  @Test
  void groupThatAnEarlierReleaseReadKeepsItsUnitUntilItIsConverted() {
    start(SETTINGS);
    Rig.eventually(() -> assertThat(rig.checkpoint("events")).isNotEmpty());
    rig.stop();
    rig.node.metadata().delete("sources/microseconds/" + rig.group("verdict")).join();
    rig.start();
    put(MILLIS + 1, "a", "stored");
    put(MILLIS * 1000, "b", "exported");

    sendAt(MILLIS, "a", "resent");
    sendAt(MILLIS + 1, "b", "taken_down");
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'stored'}");
    assertThat(put(MILLIS * 1000, "a", "exported")).isEqualTo(Outcome.INVALID);
    assertThat(rig.shown("b", "verdict")).isEqualTo("pending");
    assertThat(rig.letters("events"))
        .singleElement()
        .asString()
        .contains("version_unit: milliseconds");

    restart(yaml(SETTINGS).replace("verdict: {", "verdict: {version_unit: milliseconds, "));
    rig.sources.replay("events", new DeadLetter.Selection(null, "", 10), false).join();
    rig.expect("b", "verdict", "{'state':'taken_down'}");
    assertThat(put(MILLIS * 1000, "a", "exported")).isEqualTo(Outcome.SUPERSEDED);
    sendAt(MILLIS + 2, "a", "later");
    rig.expect("a", "verdict", "{'state':'later'}");
  }
}
