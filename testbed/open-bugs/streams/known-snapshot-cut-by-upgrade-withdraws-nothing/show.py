#!/usr/bin/env python3
# Needs: 0.4.0 confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    pg.sql("create table videos(id int primary key, title text, revision int); insert into videos select g, 't', 1 from generate_series(1, 10) g")
    connect.add(pg)
    until(30, lambda: kafka.count("db.public.videos") == 10, "the first snapshot")
    start_over(connect, pg, "delete from videos where id = 1")
    until(30, lambda: kafka.count("db.public.videos") == 19, "the second snapshot")
    events, cut = records(kafka, "db.public.videos"), 10 if CONTROL else 14
    kafka.topic("videos")
    forward(kafka, "videos", events[:cut])
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", "videos", "catalog", "paths: {id: after.id, version: after.revision, fields: after}", ask=False),
                      launcher=os.environ["FRESHET_040"])
    until(90, lambda: view(cluster) == (200, 10, []), "the first load")
    sleep(8)
    cluster.stop(0)
    cluster.launcher = FRESHET
    cluster.start(0)
    cluster.ready()
    cluster.await_sources()
    forward(kafka, "videos", events[cut:])
    sleep(8)
    status, groups, stale = steady(10, lambda: look(cluster, 1))
    return status == 200 and not stale, "the deleted item withdrawn, or its source named", f"{status} {groups}, stale_sources {stale}; {standing(cluster)}"


main(show)
