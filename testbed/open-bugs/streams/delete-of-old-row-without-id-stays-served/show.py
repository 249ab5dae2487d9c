#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    pg.sql("create table videos(pk serial primary key, slug text unique not null, title text); insert into videos(slug, title) values ('a', 'x'), ('b', 'y')")
    connect.add(pg)
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "paths: {id: after.slug}"))
    until(90, lambda: view(cluster) == (200, 2, []), "the first load")
    if not CONTROL:  # a week passes, and Freshet has read every event
        expire(kafka, "db.public.videos")
    pg.sql("delete from videos where slug = 'a'")
    within(30, lambda: look(cluster, "a")[0] != 200)
    return look(cluster, "a")[0] == 200, "the deleted item not served", f"{look(cluster, 'a')}; {standing(cluster)}"


main(show)
