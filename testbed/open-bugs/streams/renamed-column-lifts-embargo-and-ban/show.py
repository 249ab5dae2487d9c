#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "creators")
    pg.sql("""create table creators(id int primary key, banned boolean); insert into creators values (1, false), (2, true);
              create table videos(id int primary key, title text, creator_id int, publish_at timestamptz);
              insert into videos values (1, 'embargoed', 1, now() + '1 year'), (2, 'of a banned creator', 2, null), (3, 'fine', 1, null)""")
    connect.add(pg)
    cluster = Cluster("owner: catalog\nserve: {from: catalog.publish_at}\ngroups:\n  catalog: {fields: {title: text, creator_id: keyword, publish_at: timestamp}}\n"
                      "  creator: {link: catalog.creator_id, fields: {banned: boolean}, hide_when: {banned: true}}\nsources:\n"
                      + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false") + connect.source("creators", "db.public.creators", "creator"))
    until(90, lambda: view(cluster) == (200, 1, []), "the first load")
    if not CONTROL:
        pg.sql("alter table videos rename publish_at to published_at; alter table videos rename creator_id to channel_id")
    pg.sql("update videos set title = title || ', edited'")
    sleep(5)
    got = steady(8, lambda: [look(cluster, id)[::2] for id in (1, 2)])
    return (200 in [status for status, _ in got], "404 for the embargoed item and for the banned creator's",
            f"(status, stale_sources) {got}; {standing(cluster)}")


main(show)
