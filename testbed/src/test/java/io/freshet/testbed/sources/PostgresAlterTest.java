package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.freshet.model.Change;
import io.freshet.model.Gap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that are altered or broken beside others that are not. */
class PostgresAlterTest extends PostgresFixture {
  private static final int VIDEOS = 40;

  /** One transaction gives three tables an edition. A block hides every third edition. */
  private static final String SCHEMA =
      """
      create table stock (id text primary key, edition int);
      create table offers (id serial primary key, video_id text, price int);
      create table blocks (id serial primary key, video_id text, region text);
      create function publish(video text, next int) returns void language sql as $$
        insert into videos values (video, next) on conflict (id) do update set name = next;
        insert into stock values (video, next) on conflict (id) do update set edition = next;
        delete from offers where video_id = video;
        insert into offers (video_id, price) values (video, next);
        delete from blocks where video_id = video;
        insert into blocks (video_id, region) select video, 'world' where next % 3 = 0;
      $$
      """;

  private static final List<String> REWRITES =
      List.of(
          "alter table offers alter price type bigint using price + 0",
          "alter table offers alter price type int",
          "alter table offers alter id type bigint",
          "alter table offers alter id type int",
          "alter table blocks alter region type varchar(20) using region || ''",
          "alter table blocks alter region type text",
          "alter table stock alter edition type bigint",
          "alter table stock alter edition type int",
          "alter table videos alter name type varchar(20) using name || ''",
          "alter table videos alter name type text",
          "alter table blocks add luck float default random(); alter table blocks drop luck",
          "cluster offers using offers_pkey",
          "vacuum full videos, stock, offers, blocks");

  private String mapping;

  @BeforeEach
  void follow() {
    sql(SCHEMA);
    sql("select publish('v' || n, 1) from generate_series(0, %d) n".formatted(VIDEOS - 1));
    String groups =
        """
          stock: {fields: {edition: long}}
          offers: {fields: {price: long}}
          blocks: {fields: {region: keyword}, hide_when: {region: [world]}}
        """;
    mapping =
        yaml().replace("sources:", groups + "sources:")
            + """
                  - {table: stock, group: stock}
                  - {table: offers, group: offers, id: video_id, many: true}
                  - {table: blocks, group: blocks, id: video_id, many: true}
                audit_per_second: 0
            """;
    rig.node.apply(mapping);
    startStreaming();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table offers alter price type bigint using price + 0",
        "alter table blocks alter region type varchar(20) using region || ''",
        "alter table blocks alter id type bigint",
        "alter table blocks alter video_id type varchar(20)",
        "alter table blocks replica identity full",
        "alter table stock alter edition type bigint",
        """
        create table twin (like blocks including all); insert into twin select * from blocks;
        alter table blocks rename to former; alter table twin rename to blocks
        """
      })
  void changesFromJustBeforeDoNotWaitForTheSnapshot(String statement) throws SQLException {
    sql("select publish('v0', 3)");
    expectTheTables();
    rig.stop();
    sql("select publish('v0', 4); select publish('v1', 6); select publish('v2', 7)");
    sql(statement);
    Set<String> served = rig.watchServed("catalog", "stock", "offers");
    startWithSnapshotHeld();
    awaitSlot();

    assertWholeAndNotBlocked(served);
    expectTheTables();
    releaseSnapshot();
    expectTheTables();
    assertWholeAndNotBlocked(served);
  }

  @Test
  void idThatLosesItsPaddingNamesTheSameItem() throws SQLException {
    String retyping =
        "alter table blocks alter video_id type %1$s; alter table stock alter id type %1$s";
    rig.stop();
    sql(retyping.formatted("char(8)"));
    startStreaming();
    rig.stop();
    sql("select publish('v1', 6); select publish('v2', 7)");
    sql(retyping.formatted("text"));
    Set<String> served = rig.watchServed("catalog", "stock", "offers");
    startWithSnapshotHeld();
    awaitSlot();

    assertWholeAndNotBlocked(served);
    expectTheTables();
  }

  @Test
  void blockWhoseKeyIsRewrittenIsLiftedByItsDelete() throws SQLException {
    sql("select publish('v1', 3)");
    rig.expect("v1", "blocks", "{'region':['world']}");
    sql("alter table blocks alter id type bigint using id + 1000");
    sql("select publish('v1', 4)");
    expectTheTables();
  }

  @Test
  void childrenThatAreReadAgainShowNoDeleteAheadOfItsTransaction() throws InterruptedException {
    sql("update offers set id = 777 where video_id = 'v1'");
    awaitSlot();
    rig.stop();
    sql("insert into offers values (888, 'v1', 2)");
    sql("alter table offers alter price type bigint");
    CompletableFuture<Void> read = new CompletableFuture<>();
    CompletableFuture<Void> ownRow =
        rig.holdBack(change ->
            change instanceof Change.Put put
                && put.id().toString().endsWith("777")
                && put.version().size() > 3
                && read.complete(null));
    startWithSnapshotHeld();
    Rig.eventually(() -> assertThat(read).isDone());
    Set<String> served = rig.watchServed("catalog", "offers");
    CompletableFuture<Void> item = rig.holdBack(change -> change.group() == rig.group("catalog"));
    rig.applied.clear();
    sql("delete from offers where id = 777; update videos set name = '2' where id = 'v1'");
    Rig.eventually(
        () -> assertThat(List.copyOf(rig.applied)).anyMatch(Change.Remove.class::isInstance));
    ownRow.complete(null);
    Thread.sleep(500);
    item.complete(null);

    expectTitle("v1", "2");
    rig.expect("v1", "offers", "{'price':[2]}");
    assertThat(served).doesNotContain("v1 {'title':'1'} {'price':[2]}");
  }

  @Test
  void randomTransactionsStayWholeThroughRewrites() throws Exception {
    Random random = new Random(Long.getLong("seed", 1));
    Set<String> served = rig.watchServed("catalog", "stock", "offers");
    try (Connection connection = server.connect(database)) {
      for (int edition = 2; edition < 4000; edition++) {
        connection
            .createStatement()
            .execute(
                random.nextInt(100) == 0
                    ? REWRITES.get(random.nextInt(REWRITES.size()))
                    : "select publish('v%d', %d)".formatted(random.nextInt(VIDEOS), edition));
        Thread.sleep(random.nextInt(4));
      }
    }

    expectTheTables();
    rig.expectState("db", "running", "");
    assertThat(served).hasSizeGreaterThan(VIDEOS);
    assertWholeAndNotBlocked(served);
    assertThat(rig.letters("db")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "alter table stock alter edition type bigint, stock",
    "alter table offers alter price type int using price + 0, offers"
  })
  void rewriteReadsOnlyItsTableAgain(String statement, String group) throws SQLException {
    sql(statement + "; select publish('v1', 4)");

    Rig.eventually(() -> assertThat(groupsReadAgain()).contains(group));
    rig.expectState("db", "running", "");
    expectTheTables();
    assertThat(groupsReadAgain()).containsExactly(group);
  }

  @Test
  void addedColumnReadsOnlyItsTableAgainAndAnAddedTableOnlyItself() {
    sql("alter table stock add shelf int default 7; select publish('v1', 4)");
    mapping = mapping.replace("edition: long", "edition: long, shelf: long");
    rig.node.apply(mapping);
    rig.expect("v0", "stock", "{'edition':1,'shelf':7}");
    rig.expectState("db", "running", "");
    assertThat(groupsReadAgain()).containsExactly("stock");

    rig.node.apply(
        mapping
            .replace(
                "sources:",
                "  verdict: {fields: {state: keyword}, hide_when: {state: [banned]}}\nsources:")
            .replace("    audit_", "      - {table: verdicts, group: verdict}\n    audit_"));
    rig.expectState("db", "retrying", "there is no table verdicts");
    sql("select publish('v1', 5)");
    expectTitle("v1", "5");
    Rig.eventually(() -> assertThat(rig.gaps()).as("a new table has lost nothing").isEmpty());
    sql(
        "create table verdicts (id text primary key, state text); insert into verdicts values ('v2', 'banned')");
    rig.expect("v2", "verdict", "{'state':'banned'}");
    rig.expectState("db", "running", "");
    assertThat(groupsReadAgain()).containsExactly("stock");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stock   | false | alter table stock rename edition to e | alter table stock rename e to edition
          stock   | false | alter table stock rename to away | alter table away rename to stock
          stock   | false | create table heir () inherits (stock) | drop table heir
          offers  | false | alter table offers drop price | alter table offers add price int default 1
          offers  | false | alter table offers rename video_id to v | alter table offers rename v to video_id
          catalog | false | alter table videos drop body | alter table videos add body text
          catalog | true  | alter table videos rename to away | alter table away rename to videos
          catalog | true  | alter table videos drop body, alter name type varchar(9) using name | alter table videos add body text
          """)
  void brokenTableStopsNoOtherAndIsAGapUntilItAloneIsReadAgain(
      String group, boolean closes, String breaking, String mending) throws Exception {
    sql(breaking);
    rig.expectState("db", "retrying", "");
    sql("insert into blocks (video_id, region) values ('v1', 'world')");
    rig.expect("v1", "blocks", "{'region':['world']}");
    sql("delete from blocks");
    rig.expect("v1", "blocks", "{}");
    awaitSlot();
    rig.stop();
    rig.start();
    awaitSlot();
    assertThat(rig.status("db").state()).isEqualTo("retrying");
    assertThat(rig.gaps())
        .extracting(Gap::group, gap -> gap.closes(rig.node.configuration()))
        .containsExactly(tuple(rig.group(group), closes));
    assertThat(rig.shown("v0", group)).contains("1");

    sql(mending);
    rig.expectState("db", "running", "");
    expectTheTables();
    assertThat(rig.gaps()).isEmpty();
    assertThat(groupsReadAgain()).containsExactly(group);
  }

  @Test
  void renamedColumnThatHidesNothingClosesNoSearchesUntilMoreMayBeMissing() throws Exception {
    sql("create table verdicts (id text primary key, state text, note text)");
    sql("insert into verdicts values ('v5', 'fine', 'seen')");
    rig.node.apply(
        mapping
            .replace(
                "sources:",
                "  verdicts: {fields: {state: keyword, note: text}, hide_when: {state: [banned]}}\nsources:")
            .replace(
                "      - {table: stock,",
                "      - {table: verdicts, group: verdicts}\n      - {table: stock,"));
    rig.expect("v5", "verdicts", "{'state':'fine','note':'seen'}");
    rig.expectState("db", "running", "");

    sql("alter table videos rename name to n; alter table verdicts rename note to remark");
    sql("update verdicts set state = 'banned'; delete from videos where id = 'v3'");
    rig.expect("v5", "verdicts", "pending");
    rig.expect("v3", "catalog", "deleted");
    rig.stop();
    rig.start();
    awaitSlot();
    assertThat(rig.gaps()).hasSize(2);
    assertThat(closedBy()).isEmpty();

    sql("truncate verdicts");
    Rig.eventually(() -> assertThat(closedBy()).containsExactly(rig.group("verdicts")));
    sql("alter table videos rename to away");
    Rig.eventually(() -> assertThat(closedBy()).contains(rig.group("catalog")));
  }

  @Test
  void renamedColumnThatHidesClosesSearches() {
    sql("alter table blocks rename region to r");
    Rig.eventually(() -> assertThat(closedBy()).containsExactly(rig.group("blocks")));
  }

  private List<Integer> closedBy() throws InterruptedException {
    return rig.gaps().stream()
        .filter(gap -> gap.closes(rig.node.configuration()))
        .map(Gap::group)
        .toList();
  }

  @Test
  void gapOfABrokenTableOutlastsItsRemovalFromTheSource() throws InterruptedException {
    sql("alter table stock rename to away");
    Rig.eventually(() -> assertThat(rig.gaps()).isNotEmpty());
    rig.stop();
    rig.node.apply(rig.node.configuration().yaml().replaceAll(".*table: stock.*\n", ""));
    rig.start();
    rig.expectState("db", "running", "");
    assertThat(rig.gaps()).extracting(Gap::group).containsExactly(rig.group("stock"));

    rig.sources.acceptGaps("db").join();
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void deletesAndInsertsCountWhileTheirTablesLackAColumn() {
    sql("select publish('v1', 3); delete from videos where id = 'v4'");
    sql("alter table blocks rename region to r; alter table videos rename name to n");
    sql("delete from blocks; insert into blocks (video_id, r) values ('v2', 'world')");
    sql("delete from videos where id = 'v3'; insert into videos values ('v4', 'again')");
    rig.expect("v2", "blocks", "pending");
    rig.expect("v3", "catalog", "deleted");
    awaitSlot();

    sql("alter table blocks rename r to region; alter table videos rename n to name");
    rig.expect("v2", "blocks", "{'region':['world']}");
    rig.expectState("db", "running", "");
    rig.expect("v1", "blocks", "{}");
    expectTitle("v4", "again");
    rig.expect("v4", "stock", "{'edition':1}");
    assertThat(rig.letters("db")).isEmpty();
  }

  /** No statement changes this item, so only a snapshot gives it versions of a later epoch. */
  private List<String> groupsReadAgain() {
    return Stream.of("catalog", "stock", "offers")
        .filter(group -> rig.cell("v0", group).version().part(0) > 1)
        .toList();
  }

  private static void assertWholeAndNotBlocked(Set<String> served) {
    assertThat(served)
        .allSatisfy(shown -> {
          List<String> groups = List.of(shown.split(" "));
          List<String> editions =
              groups.stream()
                  .skip(1)
                  .filter(group -> !group.equals("pending"))
                  .map(group -> group.replaceAll("[^0-9,]", ""))
                  .distinct()
                  .toList();
          assertThat(editions).hasSizeLessThan(2).noneMatch(one -> Long.parseLong(one) % 3 == 0);
        });
  }

  private void expectTheTables() throws SQLException {
    List<String> ids = query("select id from videos order by id");
    List<String> editions = query("select name from videos order by id");
    for (int i = 0; i < ids.size(); i++) {
      String id = ids.get(i);
      int edition = Integer.parseInt(editions.get(i));
      expectTitle(id, editions.get(i));
      rig.expect(id, "stock", "{'edition':" + edition + "}");
      rig.expect(id, "offers", "{'price':[" + edition + "]}");
      Rig.eventually(() ->
          assertThat(rig.shown(id, "blocks").replace("absent", "{}"))
              .isEqualTo(edition % 3 == 0 ? "{'region':['world']}" : "{}"));
    }
  }
}
