#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    topic = "db.public.offers"
    kafka.topic(topic, COMPACT)
    pg.sql("""create table videos(id int primary key, title text); insert into videos select g, 't' from generate_series(1, 40) g;
              create table offers(id int primary key, price int); insert into offers select id, 5 from videos""")
    connect.add(pg)
    cluster = Cluster(CATALOG + "  offer: {fields: {price: long}}\nsources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("offers", topic, "offer"))
    until(90, lambda: view(cluster, filter={"offer.price": 5}) == (200, 40, []), "the first load")
    if not CONTROL:
        kafka.grow(topic, 2)
    connect.halt()  # its producer would take five minutes to notice
    connect.resume()
    cluster.stop(0)
    pg.sql("delete from offers where id <= 10")
    until(30, lambda: kafka.count(topic) == 60, "the deletes and their tombstones")
    until(90, lambda: pg.sql("update offers set price = price + 1 where id > 10") or all(not e or e["op"] != "d" for _, _, e in kafka.events(topic)), "compaction", 1)
    need(sum(not e for _, _, e in kafka.events(topic)) == 10, "the topic keeps all ten tombstones")
    cluster.start(0)
    cluster.ready()
    within(60, lambda: view(cluster) == (200, 40, []))
    status, total, stale = steady(10, lambda: view(cluster, filter={"offer.price": 5}))
    need(status == 200, f"a search was answered {status}")
    return total != 0, "none of the ten deleted offers", f"{total} served, stale_sources {stale}; {standing(cluster)}"


main(show)
