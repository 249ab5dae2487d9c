package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.sources.SourceBackups;
import io.freshet.sources.audit.SourceAudits;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Ids whose case the server ignores, by rules that are not quite Freshet's. */
class PostgresCaselessIdTest extends PostgresFixture {
  private String yamlWithCaselessIds() {
    String yaml = yamlWithVerdicts();
    sql(
        "create extension citext; alter table videos alter id type citext; alter table verdicts alter id type citext");
    return yaml;
  }

  @Test
  void secondTableRenamesNoItemUntilTheOperatorAgrees() {
    String both = yamlWithCaselessIds();
    sql("insert into videos values ('Pan', 'old')");
    startWithoutAudit(yaml());
    rig.node.apply(both);
    rig.expectState("db", "retrying", "ids would be in lower case");
    expectTitle("Pan", "old");
    rig.expect("pan", "catalog", "absent");
    rig.sources.resume("db").join();
    expectTitle("pan", "old");
    expectWithdrawn("Pan");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takedownInASourceOfItsOwnHidesItsItemInAnyCase(boolean many) {
    String apart =
        yamlWithCaselessIds()
            .replace(
                "      - {table: verdicts, group: verdict}",
                "  mod: {type: postgres, url: '%s', tables: [{table: verdicts, group: verdict, many: %s}]}"
                    .formatted(server.url(database), many));
    sql("insert into videos values ('Pan', 'old')");
    rig.node.apply(apart);
    startStreaming();
    expectTitle("Pan", "old");

    sql("insert into verdicts values ('PAN', 'banned')");
    Rig.eventually(() -> assertThat(rig.isServed("Pan")).isFalse());
    Set<String> served = rig.watchServed("catalog");
    rig.stop();
    rig.start().expectState("mod", "running", "");
    assertThat(rig.cell("Pan", "verdict").isHeldForOtherSpelling()).isTrue();
    assertThat(served).isEmpty();
    sql("delete from verdicts");
    Rig.eventually(() -> assertThat(rig.isServed("Pan")).isTrue());
  }

  @Test
  void renamedSourceRenamesNoItemUntilTheOperatorAgrees() {
    String both = yamlWithCaselessIds();
    sql("insert into videos values ('Pan', 'old')");
    startWithoutAudit(yaml());
    rig.stop();
    rig.node.apply(both.replace("  db:", "  shop:"));
    rig.start().expectState("shop", "retrying", "ids would be in lower case");
    rig.expect("pan", "catalog", "absent");
    rig.sources.resume("shop").join();
    expectTitle("pan", "old");
  }

  @Test
  void sourceThatReturnsToAnEarlierNameRenamesNoItemUntilTheOperatorAgrees() {
    String both = yamlWithCaselessIds();
    sql("insert into videos values ('Pan', 'old')");
    startWithoutAudit(yaml());
    rig.stop();
    rig.node.apply(both.replace("  db:", "  shop:"));
    rig.start().expectState("shop", "retrying", "ids would be in lower case");
    rig.sources.resume("shop").join();
    expectTitle("pan", "old");
    expectWithdrawn("Pan");

    rig.stop();
    rig.node.apply(both.replaceAll("(?m)^ *- \\{table: (?!videos).*\n", ""));
    rig.start().expectState("db", "retrying", "ids would no longer be in lower case");
    assertThat(rig.shown("Pan", "catalog")).isEqualTo("withdrawn");
  }

  /** Two more groups, whose tables have caseless ids and are not mapped yet. */
  private String withTwoMoreGroups(String yaml) {
    sql("create extension if not exists citext");
    sql(
        "create table stats (id citext primary key, n int); create table notes (like stats including all)");
    return yaml.replace(
        "sources:", "  stats: {fields: {n: long}}\n  notes: {fields: {n: long}}\nsources:");
  }

  private static String table(String name) {
    return "      - {table: %s, group: %s}\n".formatted(name, name);
  }

  private String sideSource() {
    return "  side:\n    type: postgres\n    url: \"%s\"\n    tables:\n"
        .formatted(server.url(database));
  }

  @Test
  void sourceThatAMergeHasStoppedKeepsItsOwnSpelling() {
    String own = withTwoMoreGroups(yaml());
    String others = table("stats") + table("notes");
    sql("insert into videos values ('Pan', 'old')");
    rig.close();
    rig = new Rig(own + sideSource() + others, folder);
    startStreaming();
    rig.expectState("side", "running", "");
    rig.stop();
    rig.node.apply(own + others);
    rig.start().expectState("db", "retrying", "ids would no longer be in lower case");
    sql("alter table videos alter id type citext");
    rig.expectState("db", "retrying", "ids would be in lower case");
    expectTitle("Pan", "old");
    rig.sources.resume("db").join();
    expectTitle("pan", "old");
  }

  @Test
  void groupThatItsSourceGaveUpIsHeldToItsSpelling() throws InterruptedException {
    String rest = withTwoMoreGroups(yaml()) + table("stats");
    sql("alter table videos alter id type citext; insert into videos values ('Pan', 'old')");
    rig.close();
    rig = new Rig(rest + table("notes"), folder);
    startStreaming();
    rig.stop();
    rig.node.apply(rest);
    startStreaming();
    rig.stop();
    rig.node.apply(rest + sideSource() + table("notes"));
    startStreaming();
    rig.expectState("side", "retrying", "ids would no longer be in lower case");
    rig.sources.resume("side").join();
    rig.expectState("side", "running", "");

    // Whichever record is restored last, the answer stands.
    SourceBackups backups = rig.sources.backups();
    JsonNode ofDb = backups.spelling("db").orElseThrow();
    assertThat(ofDb.path("others").path("notes").asString()).isEqualTo("NONE");
    rig.stop();
    startStreaming();
    rig.expectState("side", "running", "");
  }

  @Test
  void idsThatIcuFoldsOtherwiseAreCopiedOnceAndFoundAgain() throws SQLException {
    assumeTrue(Integer.parseInt(query("show server_version_num").getFirst()) >= 150_000);
    server.execute("postgres", "drop database " + database + " with (force)");
    server.execute(
        "postgres",
        "create database "
            + database
            + " template template0 locale_provider icu icu_locale 'en-US' locale 'C.UTF-8'");
    sql("create table videos (id text primary key, name text, body text)");
    String yaml = yamlWithCaselessIds();
    String many = "İ" + "i".repeat(12);
    sql(
        "insert into videos values ('İzmir', 'old'), ('ΟΔΟΣ', 'old'), ('%s', 'old')"
            .formatted(many));
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    String cursor = null;
    do {
      SourceAudits.Answer page = rig.sources.audit(cursor).join();
      assertThat(page.missed()).isEmpty();
      cursor = page.cursor();
    } while (cursor != null);
    List.of("izmir", "οδοσ", "i".repeat(13)).forEach(id -> expectTitle(id, "old"));
  }

  @Test
  void parentsWhoseBansOutlastThemAreNotRenamedUntilTheOperatorAgrees() {
    sql("create extension citext; create table creators (id text primary key, state text)");
    sql(
        "alter table videos add creator text; insert into videos (id, creator) values ('a', 'Ada')");
    String yaml =
        yaml()
                .replace("title: text, body: text", "title: text, creator: keyword")
                .replace(
                    "sources:",
                    "  creator: {link: catalog.creator, fields: {state: keyword}, hide_when: {state: [banned]}}\nsources:")
            + "      - {table: creators, group: creator}\n";
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    sql("alter table creators alter id type citext");
    rig.expectState("db", "retrying", "the ids of creator would be in lower case");
    rig.expect("a", "catalog", "{'creator':'Ada'}");
    rig.sources.resume("db").join();
    rig.expect("a", "catalog", "{'creator':'ada'}");
  }
}
