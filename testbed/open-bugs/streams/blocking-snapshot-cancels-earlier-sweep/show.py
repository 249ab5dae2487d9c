#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    topic = "db.public.videos"
    pg.sql("""create table videos(id int primary key, title text); insert into videos select g, 't' from generate_series(1, 20) g;
              create table signals(id varchar(42) primary key, type varchar(32), data text)""")
    connect.add(pg, {"signal.data.collection": "public.signals"})
    start_over(connect, pg, "delete from videos where id = 1")
    pg.sql("update videos set title = 'edited' where id = 2")
    until(30, lambda: kafka.count(topic) == 40, "the second snapshot")
    if not CONTROL:
        pg.sql("insert into signals values ('a', 'execute-snapshot', %s)", json.dumps({"type": "blocking", "data-collections": ["public.videos"]}))
        until(60, lambda: kafka.count(topic) == 59, "the blocking snapshot", 0.5)
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", topic, "catalog", "reuses_ids: false"))
    until(60, lambda: look(cluster, 2)[1] == {"catalog": {"title": "edited"}}, "the topic is read")
    within(40, lambda: view(cluster) == (200, 19, []))
    return view(cluster) != (200, 19, []), "19 items and no mark", f"{view(cluster)}, the deleted item answers {look(cluster, 1)[0]}; {standing(cluster)}"


main(show)
