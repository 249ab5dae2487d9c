package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event has one effect, whether it is read first, read again or replayed from a letter. */
class ReplayTest extends KafkaFixture {
  private static final String DEBEZIUM =
      "group: catalog, format: debezium, paths: {version: after.rev}";
  private static final String SAME_BODY = "'body':'__debezium_unavailable_value'";

  private void startWithWholePrices() {
    rig = new Rig(yaml(DEBEZIUM).replace("title: text", "price: long"), folder).start();
  }

  private void allowFractions() {
    settle();
    restart(yaml(DEBEZIUM).replace("title: text", "price: double"));
  }

  private DeadLetter.Replay replay(boolean asNew) {
    return rig.sources.replay("events", ALL, asNew).join();
  }

  @Test
  void oldTombstoneThatIsReplayedSparesTheNewerItem() {
    start("group: catalog");
    for (String id : new String[] {"reused", "gone"}) {
      send(0, "{'id':'" + id + "'}", "{'id':'" + id + "','version':1,'create':true,'fields':{}}");
      send(0, "{'id':'" + id + "'}", null);
    }
    send(0, null, "{'id':'reused','version':9,'create':true,'fields':{'title':'new'}}");
    settle();
    restart(yaml("group: catalog, paths: {key: id}"));

    assertThat(replay(false)).isEqualTo(new DeadLetter.Replay(2, 0, null));

    assertThat(rig.shown("reused", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.shown("gone", "catalog")).isEqualTo("deleted");
  }

  @Test
  void asNewRevivesNoRowThatWasDeletedAfterItsLetter() {
    startWithWholePrices();
    change(0, "c", 1, "a", "'rev':1,'price':5.5");
    change(0, "d", 2, "a", "'rev':0");
    allowFractions();

    assertThat(replay(true)).isEqualTo(new DeadLetter.Replay(1, 0, null));
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
  }

  @Test
  void asNewRevivesNothingFromALateCopyOfDebeziumsInsert() {
    start(DEBEZIUM);
    change(0, "c", 1, "a", "'rev':1,'title':'first'");
    change(0, "u", 2, "a", "'rev':2,'title':'edited'");
    change(0, "d", 3, "a", "'rev':2");
    settle();
    change(0, "c", 1, "a", "'rev':1,'title':'first'");
    change(1, "c", 1, "a", "'rev':1,'title':'first'");
    settle();

    assertThat(replay(true)).isEqualTo(new DeadLetter.Replay(0, 0, null));
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
  }

  @Test
  void asNewChoosesNeitherOfALateCopyOfACreationAndTheNewItems() {
    start("group: catalog");
    String creation = "{'version':1,'create':true,'fields':{'title':'%s'}}";
    send(0, "a", creation.formatted("first"));
    send(0, "a", "{'version':2,'deleted':true}");
    send(0, "a", creation.formatted("first"));
    settle();
    assertThat(replay(false).remaining()).isOne();
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");

    send(0, "a", creation.formatted("new"));
    settle();

    DeadLetter.Replay both = replay(true);
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
    assertThat(both.remaining()).isEqualTo(2);

    discard(rig.letters("events").getFirst());
    // A true copy is no rival.
    send(0, "a", creation.formatted("new"));
    settle();
    assertThat(replay(true).remaining()).isZero();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
  }

  @Test
  void newItemGetsItsUpdatesAndNothingOldWhenTheTopicIsReadAgain() {
    start(DEBEZIUM);
    change(0, "c", 1, "a", "'rev':7,'title':'old'");
    change(0, "u", 2, "a", "'rev':8,'title':'old, edited'");
    change(0, "d", 3, "a", "'rev':0");
    change(0, "c", 4, "a", "'rev':1,'title':'new','body':'long'");
    change(0, "u", 5, "a", "'rev':2,'title':'edited'," + SAME_BODY);
    settle();

    assertThat(rig.letters("events")).isEmpty();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'edited','body':'long'}");

    readAgain(DEBEZIUM);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'edited','body':'long'}");
  }

  @Test
  void plainReplayKeepsTheUpdatesOfAReusedId() {
    startWithWholePrices();
    change(0, "c", 1, "a", "'rev':7,'title':'old'");
    change(0, "d", 2, "a", "'rev':0");
    undatedChange("c", "a", "'rev':1,'price':1.5");
    undatedChange("u", "a", "'rev':2,'price':2.5");
    allowFractions();

    assertThat(replay(false).remaining()).isEqualTo(2);
    assertThat(rig.letters("events")).hasSize(2).allMatch(one -> one.reason().contains("--as-new"));
    assertThat(replay(true).remaining()).isZero();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'price':2.5}");
  }

  @Test
  void updatesWithPlaceholdersReplayInAChainThatNoDiscardedOneBreaks() {
    startWithWholePrices();
    for (String id : new String[] {"broken", "whole"}) {
      change(0, "c", 1, id, "'rev':10,'body':'long'");
      change(0, "u", 2, id, "'rev':20,'price':2.5," + SAME_BODY);
      change(0, "u", 3, id, "'rev':30," + SAME_BODY);
    }
    allowFractions();
    discard(rig.letters("events").getFirst());

    assertThat(replay(false)).isEqualTo(new DeadLetter.Replay(2, 1, null));

    assertThat(rig.shown("whole", "catalog")).isEqualTo("{'body':'long'}");
    assertThat(rig.shown("broken", "catalog")).isEqualTo("pending");
  }

  @Test
  void loneTombstoneFromBeforeTheItemDeletesNothing() {
    start(DEBEZIUM);
    rig.stop();
    send(0, "{'id':'a'}", null);
    change(0, "c", 3, "a", "'rev':3,'title':'new'");
    // As if the first reading had seen a delete, and so had skipped the tombstone.
    rig.node.apply(yaml(DEBEZIUM.replace("{", "{key: nowhere, ")));
    rig.start();
    settle();

    readAgain(DEBEZIUM);

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
  }

  @Test
  void garbledEventThatWasOvertakenHidesNothingWhenItIsReadAgain() {
    start("group: verdict");
    send(0, "a", "{garbled");
    send(0, "a", "{'version':3,'fields':{'state':'ok'}}");
    settle();
    rig.sources.discard("events", ALL).join();

    readAgain("group: verdict");

    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'ok'}");
  }

  @Test
  void unfitTakedownAtTheStoredVersionWithholdsUntilItIsReplayed() {
    start("group: verdict");
    send(0, "a", "{'version':5,'fields':{'state':'ok'}}");
    send(0, "a", "{'version':5,'fields':{'state':'taken_down','reason':{'code':7}}}");
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");

    restart(yaml("group: verdict, paths: {fields: {state: fields.state}}"));

    assertThat(replay(false).replayed()).isEqualTo(1);
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'taken_down'}");
  }

  @Test
  void unfitTakedownThatIsInsertedAgainWithholds() {
    start(DEBEZIUM.replace("catalog", "verdict"));
    change(0, "c", 1, "a", "'rev':4,'state':'taken_down'");
    change(0, "d", 2, "a", "'rev':4,'state':'taken_down'");
    change(0, "c", 3, "a", "'rev':1,'state':'taken_down','reason':{'code':7}");
    settle();

    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");
  }

  @Test
  void updateWithAPlaceholderBehindAnUnfitEventIsALetterToo() {
    change(0, "c", 1, "a", "'rev':1,'body':'old'");
    change(0, "u", 2, "a", "'rev':2,'price':2.5,'body':'new'");
    change(0, "u", 3, "a", "'rev':3," + SAME_BODY);
    producer.flush();
    startWithWholePrices();
    allowFractions();

    assertThat(replay(false).replayed()).isEqualTo(2);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'body':'new'}");
  }

  @Test
  void ownersTombstoneOvertakesNoLetterOfAnotherGroup() {
    start("group: verdict");
    send(0, "a", "{'version':7,'fields':{'state':{'code':7}}}");
    settle();
    rig.write(new Change.Delete(ItemId.of("a"), rig.group("catalog"), Version.of(102)));

    assertThat(replay(false).remaining()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void deleteEndsTheHoldOfARowThatWasInsertedAgain(int firstRevision) {
    String settings = DEBEZIUM.replace("catalog", "verdict");
    String unfit = "'rev':1,'state':'taken_down','reason':{'code':7}";
    start(settings);
    change(0, "c", 1, "a", "'state':'taken_down','rev':" + firstRevision);
    change(0, "d", 2, "a", "'rev':" + firstRevision);
    change(0, "c", 3, "a", unfit);
    // A copy ends nothing.
    change(0, "d", 2, "a", "'rev':" + firstRevision);
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");

    change(0, "d", 4, "a", "'rev':1");
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("{}");

    restart(yaml(settings.replace("{", "{fields: {state: after.state}, ")));
    assertThat(replay(false).remaining()).isZero();
    assertThat(rig.shown("a", "verdict")).isEqualTo("{}");

    change(0, "c", 5, "a", "'rev':1,'state':'taken_down'");
    rig.expect("a", "verdict", "{'state':'taken_down'}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void lateDeleteEndsNoHoldOfALaterRow(int secondRevision) {
    start(DEBEZIUM.replace("catalog", "verdict"));
    change(0, "c", 1, "a", "'rev':5,'state':'ok'");
    change(0, "d", 2, "a", "'rev':5");
    change(0, "c", 3, "a", "'state':'ok','reason':{'code':7},'rev':" + secondRevision);
    settle();
    change(1, "c", 5, "a", "'rev':1,'state':'taken_down','reason':{'code':7}");
    settle();
    change(0, "d", 4, "a", "'rev':" + secondRevision);
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");

    change(1, "d", 6, "a", "'rev':1");
    rig.expect("a", "verdict", "{}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letterOfADeletedItemsRowDoesNotReachTheNextItem(boolean fitsNow) {
    String settings = DEBEZIUM.replace("catalog", "tags");
    ItemId id = ItemId.of("a");
    rig = new Rig(yaml(settings).replace("tags: keyword", "tags: long"), folder).start();
    rig.write(new Change.DeleteLatest(id, rig.group("catalog"), new Change.Place(1, 1, 20, 20)));
    change(0, "c", 10, "a", "'rev':1,'tags':2.5");
    change(0, "d", 19, "a", "'rev':1");
    settle();
    rig.write(new Change.Create(id, rig.group("catalog"), Version.of(2), Fields.EMPTY));
    assertThat(rig.letters("events")).hasSize(1);
    restart(yaml(settings).replace("tags: keyword", fitsNow ? "tags: double" : "tags: long"));

    DeadLetter.Replay replay = replay(false);

    assertThat(rig.shown("a", "tags")).isEqualTo("absent");
    assertThat(replay.remaining()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"15,false", "15,true", "30,false", "30,true"})
  void placeholderIsALetterOnlyIfItWasMadeAfterItsItemsDelete(int madeAt, boolean readLate) {
    String yaml = yaml(DEBEZIUM.replace("catalog", "tags"));
    ItemId id = ItemId.of("a");
    rig = new Rig(yaml.replace("tags: keyword", "tags: keyword, body: text"), folder).start();
    Change creation = new Change.Create(id, rig.group("catalog"), Version.of(2), Fields.EMPTY);
    rig.write(new Change.Create(id, rig.group("catalog"), Version.of(1), Fields.EMPTY));
    change(0, "c", 10, "a", "'rev':1,'tags':'one','body':'long'");
    settle();
    rig.write(new Change.DeleteLatest(id, rig.group("catalog"), new Change.Place(1, 1, 20, 20)));
    if (readLate) {
      rig.write(creation);
    }
    change(0, "u", madeAt, "a", "'rev':2,'tags':'two'," + SAME_BODY);
    settle();
    if (!readLate) {
      rig.write(creation);
    }

    assertThat(rig.letters("events")).hasSize(madeAt > 20 ? 1 : 0);
    assertThat(rig.shown("a", "tags")).isEqualTo(madeAt > 20 ? "pending" : "absent");
  }

  @Test
  void pardonWithAPlaceholderBehindALetterOfADeletedItemIsALetterToo() {
    String yaml = yaml(DEBEZIUM.replace("catalog", "verdict"));
    ItemId id = ItemId.of("a");
    rig = new Rig(yaml.replace("reason: keyword", "score: long, body: text"), folder).start();
    change(0, "c", 10, "a", "'rev':10,'state':'taken_down','score':0.5,'body':'long'");
    settle();
    rig.write(new Change.DeleteLatest(id, rig.group("catalog"), new Change.Place(1, 1, 20, 20)));
    change(0, "u", 30, "a", "'rev':30,'state':'ok'," + SAME_BODY);
    settle();
    assertThat(rig.letters("events")).hasSize(2);
    assertThat(replay(false).remaining()).isEqualTo(2);

    restart(yaml.replace("reason: keyword", "score: double, body: text"));
    assertThat(replay(false).remaining()).isZero();
    rig.write(new Change.Create(id, rig.group("catalog"), Version.of(2), Fields.EMPTY));
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'ok','body':'long'}");
  }
}
