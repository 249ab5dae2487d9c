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
    pg = Postgres()
    # The trigger is a table without a key. The control has the same rows under a primary key.
    pg.sql("""create table videos (id int primary key, title text);
              create table blocks (video_id int, region text %s);
              alter table blocks replica identity full;
              insert into videos values (1, 'blocked everywhere'), (2, 'free');
              insert into blocks values (1, 'DE'), (1, 'world')""" % (", primary key (video_id, region)" if CONTROL else ""))
    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text}}
  blocks: {fields: {region: keyword}, hide_when: {region: [world]}}
""" + source(pg, ["table: videos, group: catalog", "table: blocks, group: blocks, id: video_id, many: true"]))
    cluster.await_running()
    need(until(lambda: cluster.item(2), 10) and not cluster.item(1), "the first state is wrong")
    # A job reloads the table in batches, and has got as far as the first row.
    pg.sql("truncate blocks")
    need(until(lambda: cluster.sources()[0][1] == "paused", 20), "the source did not say that the takedown stands")
    say(cluster.sources())
    pg.sql("insert into blocks values (1, 'DE')")
    served = until(lambda: cluster.item(1), 15)
    time.sleep(8 if served else 0)
    say(cluster.sources(), cluster.http("/v1/items/1"))
    return not served, "video 1 stays hidden, as nobody deleted its block or ran `sources resume`", \
        "it is served as %s" % served if served else "it stays hidden"


main(body)
