package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MySQL gives all changes of a compressed transaction one position, and numbers each statement. */
class CompressedTransactionTest extends KafkaFixture {
  private static final String CATALOG = "group: catalog, format: debezium";

  private String connector = "mysql";

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void laterChangeWinsAcrossARestart(int firstRow) throws Exception {
    logged(0, 100, firstRow, "old", "first");
    start(CATALOG);
    settle();
    rig.stop();
    logged(0, 100, 0, "first", "second");
    rig.start();
    expect("second");
  }

  @Test
  void rowsNumberDoesNotReachTheNextTransaction() throws Exception {
    logged(0, 100, 900, "old", "first");
    logged(0, 400, 0, "first", "second");
    start(CATALOG);
    expect("second");
  }

  @Test
  void changeThatMayBeACopyIsAGap() throws Exception {
    logged(0, 100, 0, "old", "first");
    logged(0, 100, 0, "first", "old");
    logged(0, 100, 0, "old", "first");
    start(CATALOG);
    expectGapAfter(3);
  }

  /** Only a later change shows which of MySQL's are copies. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void statementThatRepeatsAChangeIsNoGapAndNorAreItsCopies(String kind) throws Exception {
    connector = kind;
    start(CATALOG);
    for (int sending = 0; sending < 2; sending++) {
      for (int row = 0; row < 15; row++) {
        logged(0, 100, row, "" + row % 2, "" + (row + 1) % 2);
      }
      if (kind.equals("mysql")) {
        send(0, "b", "{'op':'d','before':{'id':'b'},'source':{'file':'b.1','pos':200,'ts_ms':5}}");
      }
      expect("1");
    }
  }

  @Test
  void changeCountsThoughTheOneBeforeItWasNotRead() throws Exception {
    logged(0, 100, 0, "old", "first");
    logged(0, 100, 0, "second", "third");
    start(CATALOG);
    expect("third");
  }

  @Test
  void copiesTakeNothingBack() throws Exception {
    List<Runnable> transaction =
        List.of(
            () -> logged(0, 100, 0, "old", "first"),
            () -> logged(0, 100, 1, "first", "second"),
            () -> logged(0, 100, 1, "second", null),
            () -> logged(0, 100, 1, null, "third"));
    transaction.forEach(Runnable::run);
    start(CATALOG);
    expect("third");
    tag();
    for (Runnable copy : transaction) {
      copy.run();
      expect("third");
    }
    assertThat(rig.cell("a", "tags").hasRow()).isTrue();
    logged(0, 200, 0, "third", "fourth");
    expect("fourth");
  }

  @Test
  void copiesOfManyChangesTakeNothingBack() throws Exception {
    for (int change = 0; change < 30 + 20; change++) {
      logged(0, 100, 0, "" + change % 30, "" + (change % 30 + 1));
    }
    start(CATALOG);
    expect("30");
  }

  @Test
  void rowIsDeletedTwice() throws Exception {
    logged(0, 100, 0, "old", null);
    logged(0, 100, 0, null, "first");
    logged(0, 100, 0, "first", null);
    start(CATALOG);
    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void letterOfTheLaterChangeIsReplayed() throws Exception {
    logged(0, 100, 0, "1", "2");
    logged(0, 100, 0, "2", "words");
    rig = new Rig(yaml(CATALOG).replace("title: text", "title: long"), folder).start();
    settle();
    assertThat(rig.letters("events")).hasSize(1);
    restart(yaml(CATALOG));
    rig.sources.replay("events", new DeadLetter.Selection(null, "", 100), false).join();
    expect("words");
  }

  @Test
  void replayedCopyPaysNoLaterLettersDebt() throws Exception {
    logged(0, 50, 0, null, "1");
    logged(0, 100, 0, "1", "earlier");
    logged(0, 100, 0, "1", "earlier");
    logged(0, 200, 0, "earlier", "later");
    rig = new Rig(yaml(CATALOG).replace("title: text", "title: long"), folder).start();
    settle();
    assertThat(rig.letters("events")).hasSize(3);

    restart(yaml(CATALOG));
    rig.sources.replay("events", new DeadLetter.Selection(null, "", 100), false).join();

    expect("later");
  }

  @Test
  void deleteOfAChangedKeyMayComeAfterItsInsert() throws Exception {
    logged(1, 100, 0, null, "new key");
    start(CATALOG);
    settle();
    logged(0, 100, 0, "old key", null);
    expect("new key");
  }

  @Test
  void deleteThatMayBeACopyKeepsTheOtherGroups() throws Exception {
    logged(0, 100, 0, "same", null);
    logged(0, 100, 0, null, "same");
    start(CATALOG);
    expect("same");
    tag();
    logged(0, 100, 0, "same", null);
    expectGapAfter(3);
    assertThat(rig.cell("a", "tags").hasRow()).isTrue();
  }

  @Test
  void changeWithNoOrderAgainstAnotherPartitionIsAGap() throws Exception {
    logged(1, 100, 0, null, "new key");
    start(CATALOG);
    settle();
    logged(0, 100, 0, "old key", "edited");
    expectGapAfter(1);
  }

  private void tag() {
    rig.write(new Change.Put(ItemId.of("a"), rig.group("tags"), Version.of(1), Fields.of("x")));
  }

  private void expect(String title) throws Exception {
    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'" + title + "'}");
    assertThat(rig.letters("events")).isEmpty();
    assertThat(rig.gaps()).isEmpty();
  }

  private void expectGapAfter(int events) throws Exception {
    awaitCommit(events);
    assertThat(rig.gaps()).map(Gap::reason).singleElement().asString().contains("compression");
  }

  /** A title is null where there is no row. */
  private void logged(int partition, int pos, int row, String before, String after) {
    send(
        partition,
        "{'id':'a'}",
        """
        {'op':'%s','before':%s,'after':%s,
         'source':{'file':'binlog.000001','pos':%d,'row':%d,'server_id':1,'connector':'%s','ts_ms':5}}
        """
            .formatted(
                before == null ? "c" : after == null ? "d" : "u",
                image(before),
                image(after),
                pos,
                row,
                connector));
  }

  private static String image(String title) {
    return title == null ? "null" : "{'id':'a','title':'" + title + "'}";
  }
}
