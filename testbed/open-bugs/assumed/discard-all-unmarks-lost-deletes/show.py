#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    pg.sql("create table videos(id int primary key, title text); insert into videos select i, 't' from generate_series(1, 10) i")
    connect.add(pg)
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false"))
    until(90, lambda: view(cluster) == (200, 10, []), "the first load")
    kafka.send("db.public.videos", ("x", b"not JSON"))
    until(30, lambda: len(cluster.letters("videos")) == 1, "the operator sees one letter, of a malformed event")
    start_over(connect, pg, "delete from videos where id > 3")
    until(60, lambda: len(cluster.letters("videos")) == 2 or view(cluster)[1] == 3, "the sweep asks")
    say("before:", steady(6, lambda: view(cluster)), standing(cluster))
    if not CONTROL:
        say("discard --all:", *cluster.cli("dead-letters", "discard", "videos", "--all"))
    status, total, stale = steady(10, lambda: view(cluster))
    resumed = cluster.cli("sources", "resume", "videos")[1]
    return (total == 10 and not stale, "3 items, or the source still named",
            f"{status}, {total} items, stale_sources {stale}; sources resume: {resumed}")


main(show)
