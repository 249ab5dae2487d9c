package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Doubt;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two of Debezium's tables without a life: the owner's source is named once their log is silent.
 */
class OldItemsRowsTest extends KafkaFixture {
  private final String tags = topic + "-tags";

  private String both(String ofOwner, String ofTags) {
    return yaml("group: catalog, format: debezium" + ofOwner)
        + "  tags: {type: kafka, brokers: '%s', topic: %s, group: tags, format: debezium%s}\n"
            .formatted(broker.address(), tags, ofTags);
  }

  private void startWithATaggedItem() {
    broker.createTopic(tags, 1);
    rig = new Rig(both("", ""), folder).start();
    event(topic, "r", 10, "old");
    event(tags, "r", 10, "old");
    rig.expect("a", "catalog", "{'title':'old'}");
    rig.expect("a", "tags", "{'tags':'old'}");
  }

  /** An event of MySQL's for the id a. Position 10 is that of the first snapshot. */
  private void event(String to, String op, int position, String text) {
    String snapshot = !op.equals("r") ? "false" : position == 10 ? "true" : "incremental";
    String event =
        ("{'op':'%s','%s':{'id':'a','born':7,'%s':'%s'},'source':{'file':'log.1','pos':%d,"
                + "'ts_ms':%5$d001,'server_id':%d,'snapshot':'%s'}}")
            .formatted(
                op,
                op.equals("d") ? "before" : "after",
                to.equals(tags) ? "tags" : "title",
                text,
                position,
                op.equals("r") ? 0 : 1,
                snapshot);
    var _ = producer.send(new ProducerRecord<>(to, 0, "{\"id\":\"a\"}", event.replace('\'', '"')));
  }

  private void expectNamed() {
    Rig.eventually(() ->
        assertThat(rig.gaps())
            .singleElement()
            .matches(gap -> gap.source().equals("events") && gap.closes(rig.node.configuration()))
            .matches(gap -> gap.reason().contains("paths.life")));
  }

  @Test
  void equalSnapshotAndAReuseThatTheLogOrdersRaiseNoDoubt() throws InterruptedException {
    startWithATaggedItem();
    event(topic, "r", 20, "old");
    event(topic, "d", 30, "old");
    event(topic, "c", 40, "new");
    event(tags, "c", 50, "new");
    settle();
    rig.expect("a", "tags", "{'tags':'new'}");
    awaitCommit(broker, tags, "freshet-" + rig.node.map().clusterId() + "-tags", 2);

    assertThat(rig.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotThatChangesAnItemNamesItsSourceUntilTheRemedy(boolean namesLives) {
    startWithATaggedItem();
    event(topic, "r", 20, "edited, or another item");
    expectNamed();

    String life = ", paths: {life: after.born}";
    restart(both(life, ""));
    awaitCaughtUp();
    expectNamed();
    restart(namesLives ? both(life, life) : both(", reuses_ids: false", ""));
    if (namesLives) {
      Rig.eventually(() ->
          assertThat(rig.gaps())
              .hasSize(2)
              .allMatch(gap ->
                  gap.kind() == Doubt.LIFELESS_VALUES && gap.closes(rig.node.configuration())));
      rig.sources.resume("events").join();
    }
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowOfTheDeletesOwnCompressedTransactionNamesTheSource(boolean isReadFirst)
      throws InterruptedException {
    startWithATaggedItem();
    CompletableFuture<Long> shownAt = new CompletableFuture<>();
    rig.afterEachChange =
        _ -> {
          if ((rig.shown("a", "catalog") + rig.shown("a", "tags")).matches(".*new.*whose.*")) {
            shownAt.complete(System.currentTimeMillis());
          }
        };
    if (isReadFirst) {
      event(tags, "u", 20, "whose");
      rig.expect("a", "tags", "{'tags':'whose'}");
    }
    event(topic, "d", 20, "old");
    event(topic, "c", 30, "new");
    settle();
    if (!isReadFirst) {
      event(tags, "u", 20, "whose");
    }
    expectNamed();

    // By then even a node that is cut off names the source.
    Rig.eventually(() -> assertThat(shownAt).isDone());
    assertThat(shownAt.join()).isGreaterThan(rig.gaps().getFirst().openedAtMillis() + 5000);
  }
}
