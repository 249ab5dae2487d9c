package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that are altered while the log holds changes that staging lacks. */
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
    startWithoutAudit(
        yaml().replace("sources:", groups + "sources:")
            + """
                  - {table: stock, group: stock}
                  - {table: offers, group: offers, id: video_id, many: true}
                  - {table: blocks, group: blocks, id: video_id, many: true}
            """);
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
