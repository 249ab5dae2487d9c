#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "chapters")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b');
              create table chapters(video_id int, place int, name text, primary key (video_id, place) deferrable);
              alter table chapters replica identity full; insert into chapters values (1, 1, 'one'), (1, 2, 'two'), (1, 3, 'three')""")
    connect.add(pg)
    cluster = Cluster(CATALOG + "  chapters: {fields: {name: keyword}}\nsources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("chapters", "db.public.chapters", "chapters", "many: true, paths: {id: after.video_id}"))
    until(90, lambda: view(cluster) == (200, 2, []) and "chapters" in look(cluster, 1)[1], "the first load")
    pg.sql(f"update chapters set place = place + {3 if CONTROL else 1}; insert into chapters values (1, 1, 'intro')")
    sleep(4)
    status, groups, stale = steady(8, lambda: look(cluster, 1))
    expected = {"name": [name for name, in pg.sql("select name from chapters order by place")]}
    return groups.get("chapters") != expected, expected, f"{groups.get('chapters')}, stale_sources {stale}; {standing(cluster)}"


main(show)
