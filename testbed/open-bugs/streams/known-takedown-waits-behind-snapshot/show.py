#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "moderation")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b');
              create table moderation(id int primary key, status text); insert into moderation values (1, 'new'), (2, 'new');
              create table large(id int primary key)""")
    connect.add(pg, {"table.include.list": "public.large,public.videos,public.moderation"})
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("moderation", "db.public.moderation", "moderation"))
    until(90, lambda: view(cluster) == (200, 2, []), "the first load")
    connect.halt()
    until(30, lambda: not pg.sql("select 1 from pg_replication_slots where active"), "the slot is free")
    pg.sql("select pg_drop_replication_slot('debezium'); update moderation set status = 'ok'; insert into large select generate_series(1, 60000)")
    connect.reset()
    before, streams = connect.log().count("Exporting data from table"), connect.streams()
    connect.resume(wait=CONTROL)
    until(60, lambda: connect.log().count("Exporting data from table") > before, "the snapshot begins", 0.01)
    pg.sql("update moderation set status = 'removed' where id = 1")  # while Debezium reads the large table
    connect.await_stream(streams)
    until(60, lambda: kafka.count("db.public.moderation") == 5, "the takedown is in its topic")
    within(40, lambda: look(cluster, 1)[0] != 200)
    return look(cluster, 1)[0] == 200, "the item hidden within 40 s of the takedown's event", f"{look(cluster, 1)}; {standing(cluster)}"


main(show)
