package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReusedIdTest extends KafkaFixture {
  private static final String DEBEZIUM =
      "group: catalog, format: debezium, paths: {version: after.rev}";

  @Test
  void debeziumsCreationStartsANewItemThatRereadingTheOldDeleteDoesNotRemove() {
    row("c", 1, "first");
    row("d", 0, "");
    send(0, "{'id':'a'}", null);
    row("c", 2, "second");
    row("u", 3, "second, edited");
    start(DEBEZIUM);
    rig.expect("a", "catalog", "{'title':'second, edited'}");

    readAgain(DEBEZIUM);

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'second, edited'}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void onlyAStatedCreationOrAnOperatorStartsANewItem() {
    start("group: catalog");
    for (String id : List.of("stated", "plain")) {
      send(0, id, "{'version':4,'fields':{'title':'old'}}");
      send(0, id, null);
      send(0, id, "{'version':3,'fields':{'title':'late'}}");
    }
    send(0, "stated", "{'version':5,'create':true,'fields':{'title':'new'}}");
    send(0, "plain", "{'version':5,'fields':{'title':'new'}}");
    settle();
    assertThat(rig.shown("stated", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.letters("events")).singleElement().asString().contains("plain", "--as-new");

    assertThat(rig.sources.replay("events", ALL).join().remaining()).isEqualTo(1);
    assertThat(rig.shown("plain", "catalog")).isEqualTo("deleted");
    assertThat(rig.sources.replay("events", ALL, true).join().replayed()).isEqualTo(1);
    assertThat(rig.shown("plain", "catalog")).isEqualTo("{'title':'new'}");
  }

  @Test
  void rowWhoseVersionsStartAgainWaitsForAnOperatorWithAllItsChanges() {
    start(DEBEZIUM);
    row("c", 7, "first");
    row("d", 7, "first");
    row("c", 1, "second");
    Rig.eventually(() -> assertThat(rig.letters("events")).hasSize(1));
    row("u", 2, "second, edited");
    Rig.eventually(() -> assertThat(rig.letters("events")).hasSize(2));

    assertThat(rig.sources.replay("events", ALL, true).join().replayed()).isEqualTo(2);

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'second, edited'}");
    assertThat(rig.cell("a", "catalog").version()).isGreaterThan(Version.of(7));
    row("u", 3, "and again");
    rig.expect("a", "catalog", "{'title':'and again'}");
  }

  @Test
  void refusedRowThatIsDeletedAgainLeavesNoLetterToBringItBack() {
    start(DEBEZIUM);
    row("c", 7, "first");
    row("d", 7, "first");
    row("c", 1, "second");
    Rig.eventually(() -> assertThat(rig.letters("events")).hasSize(1));
    row("d", 1, "second");
    Rig.eventually(() -> assertThat(rig.letters("events")).isEmpty());

    readAgain(DEBEZIUM);

    assertThat(rig.letters("events")).isEmpty();
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
  }

  @Test
  void laterChangesOfAnIdWaitForItsDeleteAndItsCreation() {
    start(DEBEZIUM);
    row("c", 1, "first");
    settle();
    CompletableFuture<Void> gate = rig.holdBack(Change::deletes);
    row("d", 1, "first");
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
    row("c", 2, "second");
    row("u", 3, "second, edited");
    expectOtherItemsToPass("{'op':'r','after':{'id':'ID','rev':1,'title':null}}");
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'first'}");

    gate.complete(null);

    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'second, edited'}");
    assertThat(rig.letters("events")).isEmpty();
  }

  private void row(String op, int revision, String title) {
    send(
        0,
        "{'id':'a'}",
        "{'op':'%s','%s':{'id':'a','rev':%d,'title':'%s'}}"
            .formatted(op, op.equals("d") ? "before" : "after", revision, title));
  }
}
