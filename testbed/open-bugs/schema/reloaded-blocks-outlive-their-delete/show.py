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
    pg.sql("""create table videos (id int primary key, title text);
              create table blocks (id serial primary key, video_id int, region text);
              insert into videos values (1, 'blocked'), (2, 'free');
              insert into blocks (video_id, region) values (1, 'world')""")
    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text}}
  blocks: {fields: {region: keyword}, hide_when: {region: [world]}}
""" + source(pg, ["table: videos, group: catalog", "table: blocks, group: blocks, id: video_id, many: true"]))
    cluster.await_running()
    need(until(lambda: cluster.item(2), 10) and not cluster.item(1), "the first state is wrong")
    # One transaction reloads the same blocks. They get new serial numbers, except in the control.
    pg.sql("begin; truncate blocks %s; insert into blocks (video_id, region) values (1, 'world'); commit"
           % ("restart identity" if CONTROL else ""))
    time.sleep(5)
    calm = until(lambda: cluster.running() and cluster.http("/v1/search", {"max_lag_ms": 10000})[0] == 200, 25, 0.5)
    say(cluster.sources(), cluster.http("/v1/search", {"max_lag_ms": 10000}), cluster.http("/v1/items/1?include_hidden=true"))
    pg.sql("delete from blocks")
    served = until(lambda: cluster.item(1), 15)
    return bool(calm and served), "the source runs on, and video 1 is served once its block is deleted", \
        "the source is %s, and the video is %s" % (cluster.sources()[0][1], "served" if served else "hidden")


main(body)
