package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.assembly.RecordBuilder;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.DeadLetter;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead letter hides its item also where a mere debt would leave that to the stored value. */
class UnreadLinksTest extends KafkaFixture {
  private static final DeadLetter.Selection ALL = new DeadLetter.Selection(null, "", 100);

  private String credits(String typeOfShare, String paths) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text}}
      credit: {fields: {creator: keyword, share: long}}
      creator: {link: credit.creator, fields: {state: keyword}, hide_when: {state: [banned]}}
    sources:
      events: {type: kafka, brokers: "%s", topic: %s, group: credit, paths: {%s}}
    """
        .replace("share: long", "share: " + typeOfShare)
        .formatted(broker.address(), topic, paths);
  }

  private void startWithAServedItem() {
    rig = new Rig(credits("long", ""), folder).start();
    put("good", "creator", "ok");
    put("bad", "creator", "banned");
    put("a", "catalog", "Rye");
    credit(1, "good", "1");
    expectServed(true);
  }

  private void put(String id, String group, String value) {
    rig.write(new Change.Put(ItemId.of(id), rig.group(group), Version.of(1), Fields.of(value)));
  }

  private void credit(long version, String creator, String share) {
    send(
        0,
        "a",
        "{'version':%d,'fields':{'creator':'%s','share':%s}}".formatted(version, creator, share));
    settle();
  }

  private void expectServed(boolean isServed) {
    assertThat(whyHidden() == null).as(whyHidden()).isEqualTo(isServed);
  }

  /** The rig has no fan-out, so this reads the item's parent as its shard would. */
  private String whyHidden() {
    Configuration configuration = rig.node.configuration();
    Row row = rig.staging.row(ItemId.of("a"));
    for (GroupSpec linked : configuration.dependents()) {
      Row parent = rig.staging.row(Parents.nameOf(Parents.of(row, linked, _ -> Fields.EMPTY)));
      Version owed = row.cell(linked.id()).owed();
      row =
          row.with(
              new LinkRules(Edition.CURRENT)
                  .answered(row, _ -> Fields.EMPTY, linked, owed, parent, row.sequence() + 1));
    }
    return new RecordBuilder(configuration).whyHidden(row);
  }

  @ParameterizedTest
  @ValueSource(strings = {"good", "bad"})
  void unreadableLinkHidesItsItemAndItsReplayDecides(String creator) {
    startWithAServedItem();
    credit(2, creator, "0.5");
    expectServed(false);

    rig.sources.replay("events", ALL).join();
    expectServed(false);

    restart(credits("double", ""));
    rig.sources.replay("events", ALL).join();
    assertThat(rig.letters("events")).isEmpty();
    assertThat(rig.shown("a", "credit")).contains(creator);
    expectServed(creator.equals("good"));
  }

  @Test
  void onlyALaterEventEndsTheHoldAndOvertakesTheLetter() {
    startWithAServedItem();
    credit(3, "bad", "'half'");
    credit(2, "good", "1");
    expectServed(false);

    credit(4, "good", "1");
    expectServed(true);
    rig.sources.replay("events", ALL).join();
    assertThat(rig.letters("events")).isEmpty();
    expectServed(true);
  }

  @Test
  void unreadableEventThatIsOldHidesNothing() {
    startWithAServedItem();
    credit(3, "good", "1");
    credit(2, "bad", "'half'");
    expectServed(true);
  }

  @Test
  void replayThatCanReadOnlyTheVersionKeepsTheItemHidden() {
    startWithAServedItem();
    send(0, "a", "{'revision':2,'fields':{'creator':'bad','share':'half'}}");
    settle();
    expectServed(false);

    restart(credits("long", "version: revision"));
    rig.sources.replay("events", ALL).join();
    expectServed(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableTakedownHidesItsItemThoughItsGroupIsServedStale(boolean isOfAParent) {
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {creator: keyword}}
          verdict:
            fields: {state: keyword, score: long}
            hide_when: {state: [banned]}
            serve_stale: true
            %s
        sources:
          events: {type: kafka, brokers: "%s", topic: %s, group: verdict}
        """
            .formatted(isOfAParent ? "link: catalog.creator" : "", broker.address(), topic);
    rig = new Rig(yaml, folder).start();
    put("a", "catalog", "ada");
    String id = isOfAParent ? "ada" : "a";
    send(0, id, "{'version':1,'fields':{'state':'ok','score':1}}");
    settle();
    expectServed(true);

    send(0, id, "{'version':2,'fields':{'state':'banned','score':'high'}}");
    settle();
    expectServed(false);

    send(0, id, "{'version':3,'fields':{'state':'ok','score':2}}");
    settle();
    expectServed(true);
  }
}
