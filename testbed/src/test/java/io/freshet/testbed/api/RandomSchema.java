package io.freshet.testbed.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A normalised schema, random transactions on it, and the join that its index must equal. */
final class RandomSchema {
  static final int VIDEOS = 120;

  static final String TABLES =
      """
      create table networks (id int primary key, name text, banned boolean not null default false);
      create table creators (id int primary key, name text, network_id int references networks);
      create table videos (id int primary key, title text, edition bigint, creator_id int references creators);
      create table stock (video_id int primary key references videos on delete cascade, edition bigint);
      create table tags (video_id int references videos on delete cascade, tag text, primary key (video_id, tag));
      create table offers (id serial primary key, video_id int references videos on delete set null,
        country text, price numeric(8,2));
      create table captions (id uuid primary key default gen_random_uuid(),
        video_id int not null references videos on delete cascade, starts bigint, line text);
      alter table captions alter line set storage external;
      create table blocks (id serial primary key, video_id int references videos on delete cascade, region text);
      create table parts (id bigserial primary key, video_id int references videos on delete cascade, edition bigint);
      create table votes (video_id int references videos on delete cascade, stars int);
      alter table votes replica identity full;
      insert into networks select n, 'network ' || n from generate_series(0, 4) n;
      insert into creators select n, 'creator ' || n, n % 5 from generate_series(0, 19) n;
      create function publish(video int, next bigint) returns void language sql as $$
        delete from parts where video_id = video;
        insert into videos values (video, 'video ' || next, next, next % 20)
          on conflict (id) do update set title = excluded.title, edition = next;
        insert into stock values (video, next) on conflict (video_id) do update set edition = next;
        insert into parts (video_id, edition) select video, next from generate_series(0, next % 3);
      $$;
      """;

  /** By id, the groups of each item that is served, with every list sorted. */
  static final String JOIN =
      """
      select coalesce(json_object_agg(v.id, json_strip_nulls(json_build_object(
          'catalog', json_build_object('title', title, 'edition', v.edition, 'creator_id', creator_id::text),
          'creator', json_build_object('name', c.name, 'network_id', network_id::text),
          'network', json_build_object('name', n.name, 'banned', banned),
          'stock', (select json_build_object('edition', edition) from stock where video_id = v.id),
          'tags', (select json_agg(json_build_array(tag)) from tags where video_id = v.id),
          'offers', (select json_agg(json_build_array(country, price)) from offers where video_id = v.id),
          'captions', (select json_agg(json_build_array(starts, line)) from captions where video_id = v.id),
          'blocks', (select json_agg(json_build_array(region)) from blocks where video_id = v.id),
          'parts', (select json_agg(json_build_array(edition)) from parts where video_id = v.id),
          'votes', (select json_agg(json_build_array(stars)) from votes where video_id = v.id)))), '{}')
      from videos v join creators c on c.id = creator_id join networks n on n.id = network_id
      where not banned and not exists (select from blocks where video_id = v.id and region = 'world')
      """;

  /** Each rewrites, breaks or mends a table, and leaves the join as it is. */
  static final List<String> REWRITES =
      List.of(
          "alter table parts alter edition type int using edition + 0",
          "alter table blocks alter region type varchar(20) using region || ''",
          "alter table offers alter id type bigint, alter price type float8",
          "alter table stock alter edition type int",
          "alter table networks alter name type varchar(30)",
          "create table heir () inherits (tags)",
          "cluster parts using parts_pkey",
          "alter table votes alter stars type bigint",
          "alter table blocks add luck float default random()",
          "alter table captions alter starts type int",
          "drop table heir",
          "alter table tags alter tag type varchar(30)",
          "vacuum full videos",
          "alter table videos alter edition type int",
          "alter table blocks alter id type bigint",
          "alter table parts alter edition type int using edition + 0");

  private final Random random;
  private long edition;

  RandomSchema(long seed) {
    random = new Random(seed);
  }

  /** No statement fails, whatever the tables hold. */
  String transaction() {
    List<String> statements = new ArrayList<>();
    int video = random.nextInt(VIDEOS);
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      statements.add(statement(random.nextInt(4) == 0 ? random.nextInt(VIDEOS) : video));
    }
    return String.join(";\n", statements);
  }

  private String statement(int video) {
    String from = " from videos where id = " + video;
    String other =
        "(select id from videos order by abs(id - %d), id limit 1)"
            .formatted(random.nextInt(VIDEOS));
    int number = random.nextInt(1000);
    return switch (random.nextInt(24)) {
      case 0, 1, 2, 3 -> "select publish(%d, %d)".formatted(video, ++edition);
      case 4 ->
          number < 300
              ? "delete" + from
              : "update videos set creator_id = %d where id = %d".formatted(number % 20, video);
      case 5, 6 ->
          "insert into tags select id, 'tag%d'%s on conflict do nothing"
              .formatted(number % 90, from);
      case 7 -> number < 15 ? "truncate tags" : "delete " + one("tags", video);
      case 8, 9 ->
          "insert into offers (video_id, country, price) select id, 'c%d', nullif(%d, 7) / 4.0%s"
              .formatted(number % 3, number % 50, from);
      case 10 -> "update offers set video_id = %s %s".formatted(other, whereOne("offers", video));
      case 11 ->
          number < 500
              ? "delete " + one("offers", video)
              : "update offers set price = price + 1 where video_id = " + video;
      case 12 ->
          "update offers set video_id = %s where id = (select min(id) from offers where video_id is null)"
              .formatted(other);
      case 13 ->
          "insert into captions (video_id, starts, line) select id, %d, repeat('word%1$d ', %d)%s"
              .formatted(number, number < 400 ? 500 : 2, from);
      case 14 -> "update captions set starts = starts + 1 " + whereOne("captions", video);
      case 15 ->
          number < 500
              ? "delete " + one("captions", video)
              : "update captions set video_id = %s %s"
                  .formatted(other, whereOne("captions", video));
      case 16 ->
          "insert into blocks (video_id, region) select id, '%s'%s"
              .formatted(number < 250 ? "world" : "DE", from);
      case 17 -> "delete from blocks where video_id = " + video;
      case 18 -> "update blocks set video_id = %s %s".formatted(other, whereOne("blocks", video));
      case 19, 20 -> "insert into votes select id, %d%s".formatted(number % 2, from);
      case 21 -> "delete " + one("votes", video);
      case 22 ->
          "update creators set name = 'creator %d', network_id = %d where id = %d"
              .formatted(number, number % 5, video % 20);
      default -> "update networks set banned = %s where id = %d".formatted(number < 100, video % 5);
    };
  }

  private static String one(String table, int video) {
    return "from " + table + " " + whereOne(table, video);
  }

  private static String whereOne(String table, int video) {
    return "where ctid = (select min(ctid) from %s where video_id = %d)".formatted(table, video);
  }
}
