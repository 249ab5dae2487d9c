#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "offers")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b');
              create table offers(id int primary key, price int); insert into offers values (1, 5), (2, 6)""")
    connect.add(pg)
    cluster = Cluster(CATALOG + "  offer: {fields: {price: long}}\nsources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("offers", "db.public.offers", "offer"))
    until(90, lambda: view(cluster) == (200, 2, []) and "offer" in look(cluster, 1)[1], "the first load")
    pg.sql("delete from offers") if CONTROL else start_over(connect, pg, "delete from offers")
    sleep(8)
    status, groups, stale = steady(12, lambda: look(cluster, 1))
    return bool(groups.get("offer")) and "offers" not in stale, "no offer, or its source named", f"{status} {groups}, stale_sources {stale}; {standing(cluster)}"


main(show)
