package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DeadLetterTest extends KafkaFixture {
  @Test
  void aLateDiscardSparesTheLettersThatCameAfterIt() {
    start("group: catalog");
    send(0, null, "seen by the operator");
    awaitCommit(1);
    DeadLetter.Selection late = new DeadLetter.Selection(null, "", 100, Instant.now());
    send(0, null, "came later");
    awaitCommit(2);
    assertThat(rig.sources.discard("events", late).join().discarded()).isEqualTo(1);
    assertThat(rig.letters("events"))
        .extracting(DeadLetter::position)
        .containsExactly("unnamed:" + topic + "-0-000000000001");
  }

  @Test
  void deadLetterWithholdsTheOlderValueAndReplaysUnderANewMapping() {
    start("group: catalog");
    send(0, "a", "{'version':1,'fields':{'title':'old'}}");
    send(0, "a", "{'version':2,'data':{'title':'new'}}");
    send(0, null, "not json");
    send(0, "b", "{'version':1,'fields':{'title':'not blocked'}}");
    rig.expect("b", "catalog", "{'title':'not blocked'}");
    awaitCommit(4);
    assertThat(rig.status("events").deadLetters()).isEqualTo(2);
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    DeadLetter letter = rig.letters("events").getFirst();
    assertThat(letter.item()).isEqualTo("a");
    assertThat(letter.position()).isEqualTo(topic + "-0-000000000001");
    assertThat(letter.reason()).isEqualTo("there is no object of fields at 'fields'");
    assertThat(rig.sources.replay("events", ALL).join())
        .isEqualTo(new DeadLetter.Replay(0, 2, null));

    rig.node.apply(yaml("group: catalog, paths: {fields: data}"));
    Rig.eventually(() ->
        assertThat(
                rig.sources
                    .replay("events", new DeadLetter.Selection(letter.position(), "", 1))
                    .join()
                    .replayed())
            .isEqualTo(1));
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.sources.discard("events", ALL).join().discarded()).isEqualTo(1);
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void letterReplaysAtOnceWhenARunningConnectorHasTakenNewPaths() {
    start("group: verdict");
    send(0, "a", "{'rev':2,'fields':{'state':'ok'}}");
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");
    DeadLetter.Selection letter =
        new DeadLetter.Selection(rig.letters("events").getFirst().position(), "", 1);

    rig.node.apply(yaml("group: verdict, paths: {version: rev}"));
    // The former reader may still take a marker, and make a letter of it.
    AtomicInteger markers = new AtomicInteger();
    Rig.eventually(() -> {
      send(0, "marker", "{'rev':%d,'fields':{}}".formatted(markers.incrementAndGet())).get();
      assertThat(rig.appliedTo("marker")).hasAtLeastOneElementOfType(Change.Put.class);
    });

    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");
    assertThat(rig.sources.replay("events", letter).join().replayed()).isEqualTo(1);
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'ok'}");
    assertThat(rig.letters("events")).extracting(DeadLetter::item).doesNotContain("a");
  }

  @Test
  void eventWithoutAVersionWithholdsOnlyWhatCameBeforeIt() {
    send(0, "a", "{'version':1,'fields':{'title':'old'}}");
    send(0, "a", "{broken");
    send(0, "a", "{'version':2,'fields':{'title':'newer'}}");
    send(0, "b", "{'version':1,'fields':{'title':'old'}}");
    send(0, "b", "{broken");
    start("group: catalog");
    // Items have no order among each other, so only the offset shows that every event has landed.
    awaitCommit(5);
    assertThat(rig.shown("b", "catalog")).isEqualTo("pending");
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'newer'}");

    // Another consumer group reads the topic from its start, as after a lost commit.
    rig.node.apply(yaml("group: catalog, properties: {group.id: again-" + topic + "}"));
    Rig.eventually(() -> assertThat(rig.status("events").changes()).isGreaterThanOrEqualTo(9));
    awaitCommit("again-" + topic, 5);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'newer'}");
    assertThat(rig.sources.discard("events", ALL).join().discarded()).isEqualTo(2);
    assertThat(rig.shown("b", "catalog")).isEqualTo("{'title':'old'}");
  }

  @Test
  void replayOfAnEarlierLetterKeepsWithholdingForALaterOneThatNamesNoVersion() {
    start("group: catalog");
    for (String id : List.of("a", "b")) {
      send(0, id, "{'version':1,'fields':{'title':'oldest'}}");
      send(0, id, "{'rev':2,'fields':{'title':'older'}}");
    }
    send(0, "a", "{broken");
    awaitCommit(5);
    assertThat(rig.letters("events")).hasSize(3);

    rig.node.apply(yaml("group: catalog, paths: {version: rev}"));
    Rig.eventually(
        () -> assertThat(rig.sources.replay("events", ALL).join().replayed()).isEqualTo(2));

    assertThat(rig.shown("b", "catalog")).isEqualTo("{'title':'older'}");
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    assertThat(rig.sources.discard("events", ALL).join().discarded()).isEqualTo(1);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'older'}");
  }

  @Test
  void discardOfAnEarlierLetterKeepsWithholdingForALaterOneOfTheSameBatch() {
    send(0, "a", "{'version':1,'fields':{'title':'old'}}");
    send(0, "a", "{broken");
    send(0, "a", "{broken again");
    producer.flush();
    start("group: catalog");
    awaitCommit(3);

    discard(rig.letters("events").getFirst());
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    discard(rig.letters("events").getFirst());
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'old'}");
  }

  @Test
  void letterThatWasDiscardedDoesNotWithholdAnEarlierOneThatIsReplayed() {
    start("group: catalog");
    send(0, "a", "{'version':2,'data':{'title':'new'}}");
    send(0, "a", "{broken");
    awaitCommit(2);
    discard(rig.letters("events").getLast());
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");

    rig.node.apply(yaml("group: catalog, paths: {fields: data}"));
    Rig.eventually(
        () -> assertThat(rig.sources.replay("events", ALL).join().replayed()).isEqualTo(1));

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
  }

  @Test
  void sourceThatHasNoRoomForLettersWaitsAndDropsNone() {
    for (int n = 0; n < 3000; n++) {
      send(0, "item" + n, "{'version':'first','fields':{'body':'" + "x".repeat(1000) + "'}}");
    }
    producer.flush();
    rig = new Rig(yaml("group: catalog"), folder);
    rig.roomForLetters = false;
    rig.start().expectState("events", "retrying", "no room for more dead letters");

    rig.roomForLetters = true;

    Rig.eventually(() -> assertThat(rig.status("events").deadLetters()).isEqualTo(3000));
    rig.expect("item2999", "catalog", "pending");
  }

  @Test
  void letterThatTheFirstReleaseStoredIsCountedListedAndReplayed() {
    start("group: catalog");
    // A connector that is starting would move the letter while it is being counted.
    awaitCaughtUp();
    String stored =
        """
        {"format":1,"value":{"position":"videos-0-000000000001","item":"a","group":0,"withheld":[2],
        "reason":"why","event":"{\\"key\\":\\"a\\",\\"version\\":null,\\"value\\":\\"{\\\\\\"version\\\\\\":2,\\\\\\"fields\\\\\\":{}}\\"}",
        "whole":true,"atMillis":1}}
        """;
    rig.node
        .metadata()
        .put("sources/dead/events/videos-0-000000000001", ByteString.copyFromUtf8(stored))
        .join();

    assertThat(rig.status("events").deadLetters()).isEqualTo(1);
    assertThat(rig.letters("events")).extracting(DeadLetter::reason).containsExactly("why");
    assertThat(rig.sources.replay("events", ALL).join().replayed()).isEqualTo(1);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{}");
    assertThat(rig.status("events").deadLetters()).isZero();
  }

  @Test
  void renamedKeyOfAHidingFieldWithholdsTheGroupAndLiftsNoTakedown() {
    start("group: verdict");
    send(0, "a", "{'version':1,'fields':{'state':'taken_down'}}");
    send(0, "a", "{'version':2,'fields':{'status':'taken_down'}}");
    send(0, "b", "{'version':2,'fields':{'status':'taken_down','reason':'spam'}}");
    send(0, "left out", "{'version':2,'fields':{'reason':'none'}}");
    send(0, "null", "{'version':2,'fields':{'state':null,'by':'someone'}}");

    rig.expect("left out", "verdict", "{'reason':'none'}");
    rig.expect("null", "verdict", "{}");
    awaitCommit(5);
    assertThat(rig.letters("events")).hasSize(2);
    assertThat(rig.letters("events").getFirst().reason())
        .contains("verdict.state is missing", "'fields.status'");
    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");
    assertThat(rig.shown("b", "verdict")).isEqualTo("pending");

    rig.node.apply(yaml("group: verdict, paths: {fields: {state: fields.status}}"));
    Rig.eventually(() -> assertThat(rig.sources.replay("events", ALL).join().remaining()).isZero());
    assertThat(rig.shown("b", "verdict")).isEqualTo("{'state':'taken_down'}");
  }

  @Test
  void takedownThatConflictsAtAnEqualVersionWithholdsUntilItIsReplayedOrOvertaken() {
    start("group: verdict");
    for (String id : List.of("a", "b")) {
      send(0, id, "{'version':6,'fields':{'state':'ok'}}");
      send(0, id, "{'version':6,'fields':{'state':'taken_down'}}");
      rig.expect(id, "verdict", "pending");
    }
    send(0, "b", "{'version':7,'fields':{'state':'cleared'}}");
    rig.expect("b", "verdict", "{'state':'cleared'}");
    awaitCommit(5);

    assertThat(rig.sources.replay("events", ALL).join())
        .isEqualTo(new DeadLetter.Replay(2, 0, null));
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'taken_down'}");
    assertThat(rig.shown("b", "verdict")).isEqualTo("{'state':'cleared'}");
  }

  @Test
  void garbledEventBetweenAReplaysReadAndItsWriteStillWithholds() {
    DeadLetter.Selection earlier = letterThatNowWorks();
    CompletableFuture<Void> gate = rig.holdBack(change -> change instanceof Change.Replay);
    CompletableFuture<DeadLetter.Replay> replay = rig.sources.replay("events", earlier);
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
    Version before = rig.cell("a", "verdict").owed();
    send(0, "a", "{broken");
    Rig.eventually(() -> assertThat(rig.cell("a", "verdict").owed()).isNotEqualTo(before));

    gate.complete(null);

    assertThat(replay.join().replayed()).isEqualTo(1);
    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");
  }

  @Test
  void replayBetweenAGarbledEventsReadAndItsHoldEndsWithheld() {
    DeadLetter.Selection earlier = letterThatNowWorks();
    CompletableFuture<Void> gate = rig.holdBack(change -> change instanceof Change.Withhold);
    send(0, "a", "{broken");
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
    assertThat(rig.sources.replay("events", earlier).join().replayed()).isEqualTo(1);

    gate.complete(null);

    rig.expect("a", "verdict", "pending");
    assertThat(rig.sources.discard("events", ALL).join().discarded()).isEqualTo(1);
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'ok'}");
  }

  @Test
  void slowWritesOfOneItemHoldUpNoOtherAndKeepTheirOrder() {
    start("group: verdict");
    CompletableFuture<Void> gate = rig.holdBack(change -> change.id().toString().equals("a"));
    send(0, "a", "{'version':7,'fields':{'state':'ok'}}");
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
    for (int i = 0; i < 10; i++) {
      send(0, "a", "{'version':7,'fields':{'state':'taken_down'}}");
      send(0, "b" + i, "{'version':1,'fields':{'state':'ok'}}");
      rig.expect("b" + i, "verdict", "{'state':'ok'}");
    }

    gate.complete(null);
    awaitCommit(21);
    assertThat(rig.letters("events"))
        .hasSize(10)
        .allMatch(letter -> letter.event().toString().contains("taken_down"));
  }

  @Test
  void slowLetterHoldsUpOnlyItsOwnItemAndTheCheckpoint() {
    start("group: catalog");
    CompletableFuture<Void> gate = rig.holdBack(change -> change instanceof Change.Withhold);
    send(0, "a", "{broken");
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
    expectOtherItemsToPass("{'version':1,'fields':{}}");
    send(0, "a", "{'version':1,'fields':{'title':'after'}}");
    producer.flush();
    rig.stop();
    rig.holdBack(_ -> false);

    rig.start().expect("a", "catalog", "{'title':'after'}");
  }

  /** The letter of item a, whose version is at a path that the source has since been given. */
  private DeadLetter.Selection letterThatNowWorks() {
    start("group: verdict");
    send(0, "a", "{'rev':2,'fields':{'state':'ok'}}");
    rig.expect("a", "verdict", "pending");
    awaitCommit(1);
    restart(yaml("group: verdict, paths: {version: rev}"));
    return new DeadLetter.Selection(rig.letters("events").getFirst().position(), "", 1);
  }

  @Test
  void eventThatFitsNoFieldEmptiesNoGroupUnlessItsKeysAreToBeIgnored() {
    start("group: tags, paths: {ignore: fields.sender}");
    send(0, "a", "{'version':1,'fields':{'labels':['x']}}");
    send(0, "b", "{'version':1,'fields':{'sender':'x'}}");

    rig.expect("a", "tags", "pending");
    rig.expect("b", "tags", "{}");
  }
}
