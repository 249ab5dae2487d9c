package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.runtime.level.Release;
import io.freshet.sources.DeadLetter;
import io.freshet.testbed.sources.JsonServer.Reply;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a stated value lifts a takedown, and a field that hides nothing may be left out. */
class UnstatedFieldsTest extends KafkaFixture {
  private static final DeadLetter.Selection ALL = new DeadLetter.Selection(null, "", 100);

  private String shop(String paths) {
    return """
    owner: catalog
    serve: {from: catalog.from, until: catalog.until}
    groups:
      catalog:
        fields: {title: text, state: keyword, from: timestamp, until: timestamp, creator: keyword}
        hide_when: {state: [taken_down]}
      creator: {link: catalog.creator, fields: {banned: boolean}, hide_when: {banned: [true]}}
    sources:
      events: {type: kafka, brokers: "%s", topic: %s, group: catalog, paths: {%s}}
    """
        .formatted(broker.address(), topic, paths);
  }

  private void event(int version, String fields) {
    send(0, "a", "{'id':'a','version':%d,'fields':{%s}}".formatted(version, fields));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "state, 'taken_down'",
        "from, '2999-01-01T00:00:00Z'",
        "until, '2001-01-01T00:00:00Z'",
        "until, '2999-01-01T00:00:00Z'",
        "creator, 'banned'"
      })
  void omissionLiftsNothingUntilItIsDeclaredAValue(String field, String hiding) {
    rig = new Rig(shop(""), folder).start();
    rig.write(new Change.Put(ItemId.of("banned"), 1, Version.of(1), Fields.of(true)));
    event(1, "'title':'first','%s':%s".formatted(field, hiding));
    event(2, "'title':'partial'");
    settle();
    readAgainFromTheStart();
    rig.sources.replay("events", ALL).join();

    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    assertThat(rig.letters("events")).singleElement().asString().contains("leaves out", field);

    restart(shop("absent_is_null: [" + field + "]"));
    rig.sources.replay("events", ALL).join();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'partial'}");
    assertThat(rig.letters("events")).isEmpty();
  }

  private void readAgainFromTheStart() {
    restart(shop("").replace("paths:", "properties: {group.id: " + topic + "}, paths:"));
    settle(topic);
  }

  @Test
  void omissionOfWhatHidesNothingEmptiesItAndANullLifts() {
    rig = new Rig(shop(""), folder).start();
    event(1, "'title':'first','state':'taken_down'");
    event(2, "'title':'pardoned','state':null");
    event(3, "'title':'listed','state':'listed','from':'2001-01-01T00:00:00Z'");
    event(4, "'title':'partial'");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'partial'}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void omissionDoesNotPassAnEventThatMayBeATakedown() {
    rig = new Rig(shop(""), folder).start();
    event(1, "'title':'first'");
    settle();
    Set<String> served = rig.watchServed("catalog");
    event(2, "'title':'second','verdict':'taken_down'");
    event(3, "'title':'partial'");
    settle();
    readAgainFromTheStart();
    List<DeadLetter> letters = rig.letters("events");
    rig.sources.replay("events", ALL).join();
    rig.sources
        .replay("events", new DeadLetter.Selection(letters.getLast().position(), "", 1))
        .join();
    assertThat(served).isEmpty();

    discard(letters.getFirst());
    rig.sources.replay("events", ALL).join();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'partial'}");
  }

  @Test
  void unreadableEventHidesItsItemAfterANewerOneThatStatesNothing() {
    rig = new Rig(shop(""), folder).start();
    event(2, "'title':'partial'");
    settle();
    event(1, "'title':'first','verdict':'taken_down'");
    settle();
    rig.sources.replay("events", ALL).join();
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    assertThat(rig.letters("events")).hasSize(1);

    restart(shop("fields: {title: fields.title, state: fields.verdict}, ignore: [fields]"));
    rig.sources.replay("events", ALL).join();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'partial','state':'taken_down'}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void unreadableEventHidesNothingIfANewerOneHasStatedEveryField() {
    rig = new Rig(shop(""), folder).start();
    event(2, "'title':'whole','state':null,'from':null,'until':null,'creator':null");
    event(3, "'title':'partial'");
    settle();
    event(1, "'title':'first','verdict':'taken_down'");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'partial'}");
  }

  @Test
  void unreadableEventThatMeetsATombstoneHidesTheNextItem() {
    start("group: verdict");
    ItemId id = ItemId.of("a");
    int owner = rig.group("catalog");
    rig.write(new Change.Put(id, owner, Version.of(1), Fields.EMPTY));
    event(2, "");
    settle();
    rig.write(new Change.Delete(id, owner, Version.of(2)));
    event(1, "'verdict':'taken_down'");
    settle();
    rig.write(new Change.Create(id, owner, Version.of(3), Fields.EMPTY, null));
    assertThat(rig.isServed("a")).isFalse();

    discard(rig.letters("events").getFirst());
    assertThat(rig.isServed("a")).isTrue();
  }

  @Test
  void replayedOmissionsLiftNoTakedownOfAnEarlierLife() {
    start("group: verdict, paths: {life: life}");
    send(0, "a", "{'id':'a','life':1,'version':1,'fields':{'state':'taken_down'}}");
    send(0, "a", "{'id':'a','life':1,'version':2,'fields':{}}");
    send(0, "a", "{'id':'a','life':2,'version':3,'fields':{}}");
    settle();
    Change owner =
        new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(1), Fields.EMPTY);
    rig.write(owner.in(new Life(Version.of(2))));
    rig.sources.replay("events", ALL).join();

    assertThat(rig.isServed("a")).isFalse();
    assertThat(rig.letters("events")).isNotEmpty();
  }

  @Test
  void omissionLiftsAsBeforeUntilTheUpgradeIsFinished() {
    rig = new Rig(shop(""), folder);
    rig.level = Release.LEVEL_06;
    rig.start();
    event(1, "'title':'first','state':'taken_down'");
    event(2, "'title':'partial'");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'partial'}");
  }

  @Test
  void lookupsReplyLiftsATakedownOnlyByAStatedValue() {
    AtomicReference<Map<String, Object>> reply = new AtomicReference<>();
    try (JsonServer service = new JsonServer(_ -> new Reply(200, reply.get()))) {
      String lookup = "lookup: {url: \"" + service.url() + "/{id}\"}, hide_when";
      rig =
          new Rig(
                  yaml("group: verdict, format: announcements").replace("hide_when", lookup),
                  folder)
              .start();
      reply.set(Map.of("version", 1, "fields", Map.of("state", "taken_down")));
      send(0, "a", "{'version':1}");
      rig.expect("a", "verdict", "{'state':'taken_down'}");

      reply.set(Map.of("version", 2, "fields", Map.of("reason", "appealed")));
      send(0, "a", "{'version':2}");
      rig.expectState("verdict", "retrying", "leaves out state");
      assertThat(rig.shown("a", "verdict")).isEqualTo("pending");

      reply.set(Map.of("version", 2, "fields", Map.of("state", "ok")));
      rig.expect("a", "verdict", "{'state':'ok'}");
    }
  }

  @Test
  void versionMayBeAStringOfDigits() {
    start("group: catalog");
    send(0, "a", "{'version':'10','fields':{'title':'tenth'}}");
    send(0, "a", "{'version':'9','fields':{'title':'ninth'}}");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'tenth'}");
  }
}
