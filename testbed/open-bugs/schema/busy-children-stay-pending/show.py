#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)

import threading

RATE = float(os.environ.get("RATE", 100))  # transactions a second, on two items


def body():
    pg = Postgres(settings="fsync=off")
    # The triggers are a child with a generated column, and a table of children without a key.
    pg.sql("""create table videos (id int primary key, title text);
              create table offers (id serial primary key, video_id int, stock int, available boolean %s);
              create table blocks (%s video_id int, region text, hits int);
              alter table blocks replica identity full;
              create index on offers (video_id);
              create index on blocks (video_id);
              insert into videos values (1, 'sells well'), (2, 'blocked in one country');
              insert into offers (video_id, stock) values (1, 1000000);
              insert into blocks (video_id, region, hits) values (2, 'DE', 0)"""
           % (("default true", "id serial primary key,") if CONTROL else ("generated always as (stock > 0) stored", "")))
    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text}}
  offers: {fields: {available: boolean}}
  blocks: {fields: {region: keyword}, hide_when: {region: [world]}}
""" + source(pg, ["table: videos, group: catalog", "table: offers, group: offers, id: video_id, many: true",
                  "table: blocks, group: blocks, id: video_id, many: true"]))
    cluster.await_running()
    searches = {"available offers": {"offers.available": True}, "video 2": {"id": ["2"]}}
    need(until(lambda: all(cluster.total(filter=one) == 1 for one in searches.values()), 10), "the first state is wrong")
    done = threading.Event()

    def sell():
        cursor = pg.connect().cursor()
        while not done.wait(1 / RATE):  # Neither column is mapped.
            cursor.execute("update offers set stock = stock - 1; update blocks set hits = hits + 1")

    threading.Thread(target=sell, daemon=True).start()
    began = time.time()
    found, longest, missed, count = dict.fromkeys(searches, began), dict.fromkeys(searches, 0), dict.fromkeys(searches, 0), 0
    while time.time() - began < 40:
        count += 1
        for name, filter in searches.items():
            hits, marked = cluster.scan(filter=filter)
            need(hits is not None, marked)
            if hits or marked:
                found[name] = time.time()
            else:
                missed[name] += 1
            longest[name] = max(longest[name], round(time.time() - found[name]))
        time.sleep(0.1)
    done.set()
    say(cluster.sources())
    return max(longest.values()) <= 10 and max(missed.values()) < count * 0.8, "both items are found, but for moments", \
        "of %d searches, these missed their item with no mark: %s; the longest spells in seconds: %s" % (count, missed, longest)


main(body)
