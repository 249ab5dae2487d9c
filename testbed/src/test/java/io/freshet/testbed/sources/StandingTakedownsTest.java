package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A takedown has a letter only while it stands without its row, and no delete was read. */
class StandingTakedownsTest extends KafkaFixture {
  private static final String VERDICTS = "group: verdict, format: debezium";
  private static final String TAKEN_DOWN = "'state':'taken_down','reason':null";
  private static final String FINE = "'state':'fine','reason':null";

  private final StandInConnect connect = new StandInConnect(topic);

  @AfterEach
  void stopConnect() {
    connect.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteThatWaitsDuringASweepLiftsItsTakedown(boolean isTruncated) {
    connect.commit("{'ts_usec':" + Long.MAX_VALUE + "}");
    connect.connectors =
        "{'db':{'info':{'config':{'topic.prefix':'db'}},'status':{'tasks':[{'state':'RUNNING'}]},'topics':['%s']}}"
            .formatted(topic);
    start(VERDICTS + connect.setting());
    snapshot(10, "pardoned", "other", "b", "c", "d");
    change(0, "u", 11_000, "pardoned", TAKEN_DOWN);
    settle();
    // The gap about its settings shows that the connector was seen running.
    Rig.eventually(() -> assertThat(rig.gaps().toString()).contains("skipped.operations"));
    connect.connectors = connect.connectors.replace("RUNNING", "FAILED");
    change(0, "d", 12_000, "pardoned", TAKEN_DOWN);
    rig.expect("pardoned", "verdict", "pending");

    if (isTruncated) {
      truncateAt(20_000);
    } else {
      snapshot(20, "b", "c", "d");
    }
    rig.expect("other", "verdict", "{}");
    assertThat(rig.letters("events")).isEmpty();

    // A new reader knows of no outage, and so does not wait for Debezium to send events again.
    connect.connectors = connect.connectors.replace("FAILED", "RUNNING");
    rig.stop();
    rig.start();
    settle();
    assertThat(rig.shown("pardoned", "verdict")).isEqualTo("{}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void letterEndsOnceItsRowIsWrittenOrDeleted() {
    start(VERDICTS);
    List<String> ids = List.of("lifted", "renewed", "deleted", "left", "reused");
    for (String id : ids) {
      rig.write(new Change.Put(ItemId.of(id), rig.group("catalog"), Version.of(1), Fields.EMPTY));
      change(0, "c", 1000, id, TAKEN_DOWN);
    }
    truncateAt(2000);
    settle();
    assertThat(rig.letters("events")).hasSameSizeAs(ids);

    ItemId reused = ItemId.of("reused");
    rig.write(new Change.Delete(reused, rig.group("catalog"), Version.of(2)));
    change(0, "c", 3000, "lifted", FINE);
    expectLettersOn("renewed", "deleted", "left", "reused");

    restart(yaml(VERDICTS));
    rig.write(new Change.Create(reused, rig.group("catalog"), Version.of(3), Fields.EMPTY));
    change(0, "c", 4000, "renewed", TAKEN_DOWN);
    change(0, "d", 5000, "deleted", TAKEN_DOWN);
    expectLettersOn("left", "reused");
    assertThat(ids).filteredOn(rig::isServed).containsExactly("lifted", "deleted");
  }

  private void expectLettersOn(String... ids) {
    Rig.eventually(() ->
        assertThat(rig.letters("events"))
            .map(DeadLetter::reason)
            .map(reason -> reason.replaceAll(".*'(.*)'", "$1"))
            .containsExactlyInAnyOrder(ids));
  }

  private void truncateAt(long position) {
    send(0, null, "{'op':'t','source':{'lsn':%d,'ts_ms':%1$d}}".formatted(position));
  }

  /** One with which a connector starts. */
  private void snapshot(long second, String... ids) {
    for (int i = 0; i < ids.length; i++) {
      send(
          0,
          "{'id':'" + ids[i] + "'}",
          ("{'op':'r','ts_ms':%d,'after':{'id':'%s',%s},'source':{'snapshot':'%s',"
                  + "'ts_ms':%1$d,'lsn':%1$d,'txId':%1$d,'sequence':'[null,\\'%1$d\\']'}}")
              .formatted(
                  second * 1000 + 1,
                  ids[i],
                  FINE,
                  i == 0 ? "first" : i == ids.length - 1 ? "last" : "true"));
    }
  }
}
