#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("moderation")
    pg.sql("create table moderation(id int primary key, status text); insert into moderation values (1, 'removed'), (2, 'ok')")
    connect.add(pg, {"snapshot.delay.ms": "0" if CONTROL else "40000"}, wait=CONTROL)  # as if other tables came first
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("moderation", "db.public.moderation", "moderation"))
    if CONTROL:
        until(60, lambda: not view(cluster)[2], "the first read")
    cluster.write(P("1", "catalog", 1, title="taken down long ago"))
    within(8, lambda: look(cluster, 1)[0] == 200)
    got = look(cluster, 1)
    return got[0] == 200, "the taken-down item never served", got


main(show)
