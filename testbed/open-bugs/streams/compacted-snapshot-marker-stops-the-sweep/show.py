#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    """ROW=first (the default) edits the snapshot's first row afterwards, and ROW=last its last."""
    kafka, connect, pg = stack()
    topic = "db.public.videos"
    kafka.topic(topic, COMPACT)
    pg.sql("create table videos(id int primary key, title text); insert into videos select g, 't' from generate_series(1, 20) g")
    connect.add(pg)
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", topic, "catalog", "reuses_ids: false"))
    until(90, lambda: view(cluster) == (200, 20, []), "the first load")
    cluster.stop(0)
    start_over(connect, pg, "delete from videos where id = 7")
    until(30, lambda: kafka.count(topic) == 39, "the second snapshot")
    edited = 10 if CONTROL else {"first": 1, "last": 20}[os.environ.get("ROW", "first")]
    until(90, lambda: pg.sql(f"update videos set title = title || 'x' where id = {edited}")
          or not any(e["op"] == "r" and e["after"]["id"] == edited for _, _, e in kafka.events(topic)), "compaction", 1)
    cluster.start(0)
    cluster.ready()
    within(40, lambda: view(cluster) == (200, 19, []))
    return look(cluster, 7)[0] == 200, "the row that the snapshot lacks withdrawn", f"{look(cluster, 7)}, healthy {cluster.status().get('healthy')}; {standing(cluster)}"


main(show)
