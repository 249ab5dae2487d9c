#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "moderation")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b');
              create table moderation(id int primary key, status text); insert into moderation values (1, 'removed'), (2, 'new')""")
    connect.add(pg, {"snapshot.mode": "initial" if CONTROL else "no_data"})
    pg.sql("update videos set title = 'edited'; update moderation set status = 'ok' where id = 2")
    until(30, lambda: kafka.count("db.public.moderation"), "the edits")
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("moderation", "db.public.moderation", "moderation"))
    checked = cli("sources", "check", cluster.config)[1]
    within(30, lambda: look(cluster, 2)[::2] == (200, []))
    got = steady(8, lambda: look(cluster, 1))
    return got[::2] == (200, []), "the taken-down item hidden, or its source named", f"{got}; sources check: {checked.splitlines()[-1]}"


main(show)
