#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "eu_blocks", "us_blocks")
    pg.sql(f"""create table videos(id int primary key, title text); insert into videos select g, 't' from generate_series(1, 3) g;
               create table eu_blocks(id serial primary key, video_id int, region text); create table us_blocks(id serial primary key, video_id int, region text);
               alter sequence us_blocks_id_seq restart {1000 if CONTROL else 1};
               insert into eu_blocks(video_id, region) values (3, 'DE'), (3, 'FR'); insert into us_blocks(video_id, region) values (3, 'US'), (3, 'CA')""")
    connect.add(pg)
    cluster = Cluster(CATALOG + "  blocks: {fields: {region: keyword}, hide_when: {region: [world]}}\nsources:\n"
                      + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("blocks", "[db.public.eu_blocks, db.public.us_blocks]", "blocks", "many: true, paths: {id: after.video_id}"), start=False)
    code, checked = cli("sources", "check", cluster.config)
    if code != 0 and "blocks" in checked:
        return False, "the blocks kept apart, or the source refused", checked
    cluster.start(0)
    until(90, lambda: view(cluster) == (200, 3, []), "the first load")
    pg.sql("insert into eu_blocks(video_id, region) values (1, 'world')")
    until(30, lambda: look(cluster, 1)[0] == 404, "the first block")
    pg.sql("insert into us_blocks(video_id, region) values (2, 'US')")
    until(30, lambda: "blocks" in look(cluster, 2)[1], "the second block")
    status, groups, stale = steady(8, lambda: look(cluster, 1))
    return status == 200, "404 for the blocked item 1", f"{status} {groups}, stale_sources {stale}, item 3 has {look(cluster, 3)[1].get('blocks')}; {standing(cluster)}"


main(show)
