#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    pg.sql("create table videos(id int primary key, title text); insert into videos values (1, 'old'), (2, 'b'), (3, 'c')")
    connect.add(pg)
    cluster = Cluster(CATALOG + "  quality: {fields: {score: double}}\nsources:\n" + connect.source("videos", "db.public.videos", "catalog"))
    until(90, lambda: view(cluster) == (200, 3, []), "the first load")
    cluster.put(P("1", "quality", 1, score=0.9))
    reuse = "delete from videos where id = 1; insert into videos values (1, 'new')"
    pg.sql(reuse) if CONTROL else start_over(connect, pg, reuse)
    until(30, lambda: kafka.count("db.public.videos") == 6, "Debezium's events")
    sleep(8)
    got = steady(8, lambda: look(cluster, 1))
    return bool(got[1].get("quality")), "the new item without the old one's quality", got


main(show)
