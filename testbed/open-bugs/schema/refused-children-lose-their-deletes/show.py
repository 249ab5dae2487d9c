#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)


def body():
    pg = Postgres(settings="fsync=off")
    pg.sql("""create table videos (id int primary key, title text);
              create table captions (id serial primary key, video_id int, state text, words text);
              create index on captions (video_id);
              insert into videos values (1, 'A long lecture');
              insert into captions (video_id, state, words) values (1, 'flagged', 'something rude')""")
    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text}}
  captions: {fields: {state: keyword, words: text}, hide_when: {state: [flagged]}}
""" + source(pg, ["table: videos, group: catalog", "table: captions, group: captions, id: video_id, many: true"]))
    cluster.await_running()
    need(until(lambda: cluster.total(include_hidden=True) == 1, 10) and not cluster.item(1), "the first state is wrong")
    # The flagged track is deleted, and three others are added. With the trigger they pass the 2 MiB of a group.
    pg.sql("""begin;
              delete from captions where state = 'flagged';
              insert into captions (video_id, state, words) select 1, 'ok', repeat('word ', %d) from generate_series(1, 3);
              commit""" % (100_000 if CONTROL else 150_000))
    time.sleep(5)
    say(cluster.sources(), [letter["reason"] for letter in cluster.letters("shop")])
    pg.sql("delete from captions where id > 2")  # The rest fits.
    served = until(lambda: cluster.item(1), 45, 0.5)
    reply = cluster.http("/v1/items/1?include_hidden=true")[1]
    states = groups_of(reply)["captions"]
    need(pg.sql("select state from captions") == [("ok",)], "the table is not as planned")
    return bool(served), "the video is served with its one track, ['ok']", "it is %s with %s, and the source is %s" % (
        "served" if served else "hidden", states if states == "pending" else states["state"], cluster.sources()[0][1])


main(body)
