package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Children with every kind of key end as the join gives them, in its order, with no audit. */
class PostgresRandomChildrenTest extends PostgresFixture {
  private static final int ITEMS = 4;

  /**
   * @param key makes the column {@code k} of a number
   */
  private record Kind(String name, String columns, String key) {
    boolean hasKey() {
      return columns.contains("primary key");
    }
  }

  private static final List<Kind> KINDS =
      List.of(
          new Kind("serials", "k int primary key, tag text", "%d - 6"),
          new Kind("uuids", "k uuid primary key, tag text", "md5('%d')::uuid"),
          new Kind(
              "places", "k numeric, tag text, primary key (video_id, k)", "trim_scale(%d * 0.25)"),
          new Kind("times", "k timestamptz primary key, tag text", "to_timestamp(%d * 0.125)"),
          new Kind(
              "computed",
              "k int primary key, tag text, shown text generated always as (tag) stored",
              "%d"),
          new Kind("keyless", "k int, tag text", "%d"));

  @Test
  void listsEqualTheJoinAfterMovesTruncationsRestartsAndLostSlots() {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    startWithoutAudit(yamlWithAllKinds());
    for (int step = 1; step <= 1200; step++) {
      sql(change(random, step) + (random.nextBoolean() ? "" : ";" + change(random, -step)));
      if (step % 100 == 50) {
        switch (random.nextInt(4)) {
          case 0 -> loseSlot();
          case 1 -> {
            rig.stop();
            sql("alter table videos alter name type varchar(%d)".formatted(step));
          }
          default -> rig.stop();
        }
      } else if (step % 100 == 70) {
        rig.start();
      } else if (step % 300 == 0) {
        Rig.eventually(() -> compare(seed));
      }
    }
    assertThat(rig.letters("db")).isEmpty();
  }

  private String yamlWithAllKinds() {
    String yaml = yaml();
    for (Kind kind : KINDS) {
      sql("create table %s (video_id text, %s)".formatted(kind.name(), kind.columns()));
      yaml =
          yaml.replace("sources:", "  " + kind.name() + ": {fields: {tag: keyword}}\nsources:")
              + "      - {table: %1$s, group: %1$s, id: video_id, many: true, columns: {tag: %2$s}}\n"
                  .formatted(kind.name(), kind.columns().contains("shown") ? "shown" : "tag");
    }
    sql("alter table keyless replica identity full");
    return yaml;
  }

  private static String change(Random random, int tag) {
    Kind kind = KINDS.get(random.nextInt(KINDS.size()));
    String statement =
        switch (random.nextInt(61) / 10) {
          case 0, 1 ->
              "insert into %1$s (k, video_id, tag) values (%2$s, 'v%3$s', 't%4$s') on conflict do nothing";
          case 2, 3 ->
              "update %1$s set video_id = 'v%3$s' where ctid = (select min(ctid) from %1$s where k = %2$s having not bool_or(video_id = 'v%3$s'))";
          case 4 -> "update %1$s set tag = 't%4$s' where k = %2$s";
          case 5 -> "delete from %1$s where k = %2$s";
          default -> "truncate %1$s";
        };
    return statement.formatted(
        kind.name(), kind.key().formatted(random.nextInt(12)), random.nextInt(ITEMS), tag);
  }

  private void compare(long seed) throws SQLException {
    for (Kind kind : KINDS) {
      for (int item = 0; item < ITEMS; item++) {
        List<String> tags =
            query(
                "select tag from %s where video_id = 'v%d' order by %s"
                    .formatted(kind.name(), item, kind.hasKey() ? "k" : "tag collate \"C\""));
        assertThat(rig.shown("v" + item, kind.name()).replace("absent", "{}"))
            .as("%s of v%d with seed %d", kind.name(), item, seed)
            .isEqualTo(tags.isEmpty() ? "{}" : "{'tag':['" + String.join("','", tags) + "']}");
      }
    }
  }
}
