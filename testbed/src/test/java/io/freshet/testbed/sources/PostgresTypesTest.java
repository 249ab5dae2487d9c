package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import io.freshet.testbed.load.Tasks;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Columns whose text is not simply their value. */
class PostgresTypesTest extends PostgresFixture {
  /** The table {@code things} fills the owner group, which has these settings. */
  private String yamlOf(String group, String otherGroups, String otherTables) {
    return """
    owner: catalog
    groups: {catalog: {%s}%s}
    sources:
      db:
        type: postgres
        url: "%s"
        tables: [{table: things, group: catalog}%s]
    """
        .formatted(group, otherGroups, server.url(database), otherTables);
  }

  /** Row 1 comes by the snapshot, and row 2 by the log. */
  private void expectRead(String columns, String values, String group, String shown) {
    sql("create table things (id int primary key, " + columns + ")");
    sql("insert into things values (1, " + values + ")");
    start(yamlOf(group, "", ""));
    sql("insert into things values (2, " + values + ")");
    rig.expect("1", "catalog", shown);
    rig.expect("2", "catalog", shown);
  }

  private void start(String yaml) {
    rig.close();
    rig =
        new Rig(
            yaml.replace("    url:", "    audit_per_second: 0\n    url:"), folder.resolve("own"));
    startStreaming();
  }

  @Test
  void domainsAndArraysAreReadAsTheTypeAtTheirBottom() {
    sql(
        """
        create domain code as char(4); create domain codes as code[]; create domain few as codes;
        create domain doc as jsonb; create domain short_doc as doc; create type _grade as enum ('a')
        """);
    expectRead(
        "k few, t few, j short_doc, g _grade",
        "'{ab,\"c d\"}', '{ab,cd}', '[1]', 'a'",
        "fields: {k: keyword, t: text, j: json, g: keyword}",
        "{'k':['ab','c d'],'t':'ab, \u2029cd','j':[1],'g':'a'}");
  }

  @Test
  void infinityIsTheExtremeValueAndNanIsNone() {
    expectRead(
        "a timestamptz, b date, c numeric, d float8",
        "'infinity', '-infinity', 'NaN', '-Infinity'",
        "fields: {a: timestamp, b: timestamp, c: double, d: double}",
        "{'a':'9999-12-31T23:59:59.999999Z','b':'0000-01-01T00:00:00Z','d':-1.7976931348623157E308}");
  }

  @Test
  void renamedLabelReachesEveryRow() {
    sql("create type aisle as enum ('garden'); create domain aisles as aisle[]");
    expectRead("a aisles", "'{garden}'", "fields: {a: keyword}", "{'a':['garden']}");
    sql("alter type aisle rename value 'garden' to 'outdoors'");
    rig.expect("1", "catalog", "{'a':['outdoors']}");
    rig.expect("2", "catalog", "{'a':['outdoors']}");
  }

  @Test
  void columnRewrittenToItsOwnTypeReachesEveryRowAndAMereRewriteCostsNoSnapshot() {
    expectRead("a text", "'low'", "fields: {a: keyword}", "{'a':'low'}");
    long epoch = epochOf("1");
    sql("vacuum full things");
    // The connector looks every 3 seconds.
    Tasks.sleep(Duration.ofSeconds(5));
    assertThat(epochOf("1")).isEqualTo(epoch);

    sql("alter table things alter column a type text using upper(a)");
    rig.expect("1", "catalog", "{'a':'LOW'}");
    rig.expect("2", "catalog", "{'a':'LOW'}");
  }

  @Test
  void valuesThatTheServerHoldsEqualAreSpelledAlike() {
    sql("create schema aside; create extension citext schema aside");
    expectRead(
        "padded char(9), tag aside.citext, title aside.citext, state aside.citext",
        "'ok', 'Red', 'Red', 'BANNED'",
        "fields: {padded: keyword, tag: keyword, title: text, state: keyword}, hide_when: {state: [Banned]}",
        "{'padded':'ok','tag':'red','title':'Red','state':'Banned'}");

    String search =
        "{'q':'Red','filter':{'not':{'catalog.tag':{'in':['%s']}},'catalog.padded':'OK'}}"
            .replace('\'', '"');
    assertThat(rig.sources.spellFilter(Json.MAPPER.readTree(search.formatted("RED"))).join())
        .isEqualTo(Json.MAPPER.readTree(search.formatted("red")));
  }

  @Test
  void tablesThatMeetOnAnIdOrALinkIgnoreItsCaseAsTheServerDoes() {
    sql(
        """
        create schema aside; create extension citext schema aside;
        create table things (id aside.citext primary key, seller aside.citext);
        create table stock (id aside.citext primary key, amount int);
        create table sellers (id aside.citext primary key, name text, story text);
        alter table sellers alter story set storage external;
        insert into things values ('Pan', 'ShopOne'); insert into stock values ('PAN', 3);
        insert into sellers values ('SHOPone', 'old', '%s')
        """
            .formatted(LONG_TEXT));
    start(
        yamlOf(
            "fields: {seller: keyword}",
            ", stock: {fields: {amount: long}}, seller: {link: catalog.seller, fields: {name: text, story: text}}",
            ", {table: stock, group: stock}, {table: sellers, group: seller}"));
    rig.expect("pan", "catalog", "{'seller':'shopone'}");
    rig.expect("pan", "stock", "{'amount':3}");

    sql("update things set id = 'pAN'; update sellers set name = 'new'");
    Rig.eventually(() ->
        assertThat(parent("shopone"))
            .as("without REPLICA IDENTITY FULL")
            .containsExactly("new", LONG_TEXT));
    assertThat(rig.sources.audit(null).join().missed()).isEmpty();
    rig.expect("pan", "stock", "{'amount':3}");
  }

  private Object[] parent(String id) {
    int group = rig.group("seller");
    return rig.staging.readParent(group, ItemId.of(id)).join().cell(group).fields().toArray(0);
  }

  @Test
  void idThatOnlyOtherSourcesMeetKeepsItsSpelling() {
    sql("create extension citext; create table things (id citext primary key, n int)");
    sql("insert into things values ('Pan', 1)");
    start(yamlOf("fields: {n: long}", "", ""));
    rig.expect("Pan", "catalog", "{'n':1}");
  }

  @Test
  void generatedColumnFollowsUpdates() {
    expectRead(
        "n int, twice int generated always as (2 * n) stored",
        "1",
        "fields: {twice: long}",
        "{'twice':2}");
    sql("update things set n = 5");
    rig.expect("1", "catalog", "{'twice':10}");
  }

  @Test
  void wholeRowIdentityWithAGeneratedColumnLeavesTheTableWritable() {
    sql(
        """
        alter table videos add twice bigint generated always as (2 * views) stored;
        alter table videos replica identity full;
        create publication freshet_db for table videos;
        insert into videos values ('a', 'old')
        """);
    startStreaming();
    sql("update videos set name = 'new'");
    expectTitle("a", "new");
  }

  @Test
  void tableThatPublishingWouldMakeUnwritableIsRefused() throws SQLException {
    assumeTrue(Integer.parseInt(query("show server_version_num").getFirst()) >= 180_000);
    sql(
        """
        alter table videos add twice bigint generated always as (2 * views) virtual;
        alter table videos replica identity full;
        insert into videos values ('a', 'old')
        """);
    rig.start().expectState("db", "retrying", "cannot be updated");
    sql("update videos set name = 'new'");

    Sources.check(Configuration.parse(yaml())).stream().map(Finding::fix).forEach(this::sql);
    expectTitle("a", "new");
    sql("delete from videos");
    rig.expect("a", "catalog", "deleted");
  }
}
