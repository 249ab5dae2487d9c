package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random statements and migrations under hostile settings. Staging must come to equal the tables.
 */
class PostgresRandomTest extends PostgresFixture {
  private static final int IDS = 12;
  private static final int STEPS = 200;

  /** In each, 1 and 2 stand for ids, and 3 for a number. */
  private static final List<String> WRITES =
      List.of(
          "insert into videos (id, name, body) values ('%1$s', 'N%3$s', repeat('%3$s', 3000)) on conflict do nothing",
          "insert into videos (id, name) values ('%1$s', 'N%3$s') on conflict do nothing",
          "update videos set name = 'N%3$s' where id = '%1$s'",
          "update videos set body = repeat('%3$s', 3000) where id = '%1$s'",
          "savepoint s; update videos set name = 'N%3$s' where id >= '%1$s'; release s",
          "update videos set id = '%2$s' where id = '%1$s' and not exists (select from videos where id = '%2$s')",
          "delete from videos where id = '%1$s'",
          "insert into offers values ('%1$s', %3$s) on conflict (id) do update set price = %3$s",
          "delete from offers where id = '%1$s'",
          "insert into verdicts values ('%1$s', 'state %3$s') on conflict (id) do update set state = 'state %3$s'",
          "delete from verdicts where id = '%1$s'");

  private static final List<String> UPKEEP =
      List.of(
          "alter table videos alter views type numeric using views + %3$s",
          "alter table offers alter price type int",
          "alter table offers alter price type bigint using price + 1",
          "truncate offers",
          "create table copy (like offers including all); insert into copy select * from offers; drop table offers; alter table copy rename to offers",
          "alter publication freshet_db set (publish_via_partition_root = true)",
          "select pg_terminate_backend(pid) from pg_stat_activity where application_name = 'freshet'");

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void stagingEndsEqualToTheTables(long seed) throws SQLException {
    String yaml =
        yamlWithVerdicts()
                .replace("body: text}", "body: text, slug: keyword}")
                .replace("sources:", "  offer: {fields: {price: long}}\nsources:")
            + "      - {table: offers, group: offer}\n";
    sql(
        """
        alter table videos add slug text generated always as (lower(name)) stored;
        create table offers (id text primary key, price bigint);
        create publication freshet_db for all tables;
        alter database %1$s set default_transaction_isolation = 'serializable';
        alter database %1$s set bytea_output = 'escape'
        """
            .formatted(database));
    startWithoutAudit(yaml);
    Random random = new Random(seed);
    for (int step = 0; step < STEPS; step++) {
      if (random.nextInt(40) == 0) {
        sql(pick(UPKEEP, random, step));
      } else if (random.nextInt(80) == 0) {
        rig.stop();
        sql(transaction(random, step));
        rig.start();
      } else {
        sql(transaction(random, step));
      }
      // Often, since the next snapshot would repair what the stream has lost.
      if (step % 10 == 0) {
        expectEqual();
      }
    }
    awaitSlot();
    expectEqual();
    assertThat(rig.letters("db")).isEmpty();
  }

  private void expectEqual() throws SQLException {
    Map<String, String> videos = rows("'title', name, 'body', body, 'slug', slug", "videos");
    Map<String, String> offers = rows("'price', price", "offers");
    Map<String, String> verdicts = rows("'state', state", "verdicts");
    Rig.eventually(() -> {
      for (int n = 0; n < IDS; n++) {
        String id = "v" + n;
        if (videos.containsKey(id)) {
          assertThat(rig.shown(id, "catalog")).as(id).isEqualTo(videos.get(id));
          assertThat(valueOf(id, "offer")).as(id).isEqualTo(offers.getOrDefault(id, "{}"));
          assertThat(valueOf(id, "verdict")).as(id).isEqualTo(verdicts.getOrDefault(id, "{}"));
        } else {
          assertThat(rig.shown(id, "catalog")).as(id).isIn("absent", "deleted");
        }
      }
    });
  }

  private static String transaction(Random random, int step) {
    return Stream.generate(() -> pick(WRITES, random, step))
        .limit(1 + random.nextInt(4))
        .collect(Collectors.joining("; ", "begin isolation level read committed; ", "; commit"));
  }

  private static String pick(List<String> statements, Random random, int step) {
    return statements
        .get(random.nextInt(statements.size()))
        .formatted("v" + random.nextInt(IDS), "v" + random.nextInt(IDS), step);
  }

  private String valueOf(String id, String group) {
    return rig.shown(id, group).replace("absent", "{}");
  }

  /** By id, as the rig shows them. */
  private Map<String, String> rows(String pairs, String table) throws SQLException {
    return query(
            "select id || '=' || json_strip_nulls(json_build_object(" + pairs + ")) from " + table)
        .stream()
        .map(row -> row.replace('"', '\'').split("=", 2))
        .collect(Collectors.toMap(row -> row[0], row -> row[1]));
  }
}
