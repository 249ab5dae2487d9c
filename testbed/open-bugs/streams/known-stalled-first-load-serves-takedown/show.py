#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "moderation")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b');
              create table moderation(id int primary key, status text); insert into moderation values (1, 'removed'), (2, 'ok')""")
    connect.add(pg)
    until(30, lambda: kafka.count("db.public.moderation") == kafka.count("db.public.videos") == 2, "the snapshot")
    kafka.topic("late")
    takedowns = records(kafka, "db.public.moderation")
    if CONTROL:
        forward(kafka, "late", takedowns)
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false", ask=False)
                      + connect.source("moderation", "late", "moderation", ask=False))
    within(25, lambda: look(cluster, 1)[0] == 200)
    got = look(cluster, 1)
    if not CONTROL:
        forward(kafka, "late", takedowns)
    until(60, lambda: view(cluster)[:2] == (200, 1), "the end of the load")
    return got[0] == 200, "the taken-down item never served", got


main(show)
