#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    topic = "db.public.videos"
    pg.sql("""create table videos(id int primary key, title text); insert into videos select g, 't' from generate_series(1, 100) g;
              create table large(id int primary key); insert into large select generate_series(1, 100000)""")
    connect.add(pg, {"table.include.list": "public.videos"})
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", topic, "catalog", "reuses_ids: false"))
    until(90, lambda: view(cluster) == (200, 100, []), "the first load")
    before = connect.log().count("Exporting data from table")
    connect.add(pg, {"table.include.list": "public.large,public.videos", "snapshot.mode": "initial_only", "slot.name": "backfill",
                     "custom.metric.tags": "job=backfill"}, name="backfill", wait=False)
    until(90, lambda: kafka.count(topic) == 200 if CONTROL else connect.log().count("Exporting data from table") > before, "the snapshot", 0.02)
    pg.sql("insert into videos select g, 'new' from generate_series(101, 110) g")  # while the backfill reads the large table
    until(90, lambda: kafka.count(topic) == 210, "all events", 0.5)
    say(marks(kafka, topic))
    status, total, stale = steady(12, lambda: view(cluster))
    need(status == 200, f"a search was answered {status}")
    return total != 110, "all 110 rows of the table served", f"{total}, stale_sources {stale}; {standing(cluster)}"


main(show)
