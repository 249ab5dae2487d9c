#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "moderation")
    pg.sql("""create table videos(id int primary key, title text); insert into videos select g, 't' from generate_series(1, 20) g;
              create table moderation(id int primary key, status text); insert into moderation values (1, 'removed')""" + (", (2, 'ok')" if CONTROL else ""))
    connect.add(pg, {"snapshot.mode": "always"})
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("moderation", "db.public.moderation", "moderation"))
    until(90, lambda: view(cluster) == (200, 19, []), "the first load")
    connect.halt()
    connect.resume()
    pg.sql("insert into moderation values (3, 'ok'); update videos set title = 'edited' where id = 3")
    until(30, lambda: "moderation" in look(cluster, 3)[1], "a change after the snapshot")
    sleep(7)
    within(40, lambda: view(cluster) == (200, 19, []))
    return view(cluster) != (200, 19, []), "no mark once the snapshot has ended", f"{view(cluster)}, healthy {cluster.status().get('healthy')}; {standing(cluster)}"


main(show)
