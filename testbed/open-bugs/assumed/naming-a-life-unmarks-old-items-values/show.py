#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "captions")
    pg.sql("""create table videos(id int primary key, title text, born bigint); insert into videos values (1, 'old', 100), (2, 'b', 100), (3, 'c', 100);
              create table captions(id int primary key, words text, born bigint); insert into captions values (1, 'of the old video', 100), (2, 'b', 100), (3, 'c', 100)""")
    connect.add(pg)

    def config(more):
        return (CATALOG + "  captions: {fields: {words: text}}\nsources:\n" + connect.source("videos", "db.public.videos", "catalog", more)
                + connect.source("captions", "db.public.captions", "captions", more))
    lives = "paths: {life: after.born}"
    cluster = Cluster(config(lives if CONTROL else ""))  # the control names the lives from the start
    until(90, lambda: view(cluster) == (200, 3, []) and look(cluster, 1)[1].get("captions"), "the first load")
    start_over(connect, pg, "delete from videos where id = 1; insert into videos values (1, 'new', 200)")
    until(60, lambda: look(cluster, 1)[1].get("catalog") == {"title": "new"}, "the new item")
    say("before the remedy:", steady(8, lambda: look(cluster, 1)), cluster.status().get("problems"))
    code, text = apply(cluster, config(lives))
    say("config apply:", code, text)
    sleep(8)
    status, groups, stale = steady(8, lambda: look(cluster, 1))
    return (bool(groups.get("captions")) and not stale, "the new item without the old one's captions, or its source still named",
            f"{status} {groups}, stale_sources {stale}, healthy {cluster.status().get('healthy')}")


main(show)
