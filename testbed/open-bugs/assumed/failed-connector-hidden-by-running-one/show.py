#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos")
    kafka.topic(topic := "db.trust.public.moderation")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'banned'), (2, 'fine');
              create table moderation(id int primary key, status text); insert into moderation values (1, 'removed'), (2, 'ok');
              create role trust login replication""")
    connect.add(pg, {"table.include.list": "public.videos"})
    # The second connector's role lacks a grant, so its task fails. The control's has it.
    connect.add(pg, {"table.include.list": "public.moderation", "topic.prefix": "db.trust", "slot.name": "trust", "errors.max.retries": "0",
                     "database.user": "postgres" if CONTROL else "trust"}, name="trust", wait=CONTROL)
    until(60, lambda: CONTROL or "FAILED" in connect.call("GET", "/connectors/trust/status")[1], "the task fails")
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("moderation", topic, "moderation"))
    checked = cli("sources", "check", cluster.config)[1].splitlines()[-1]
    within(40, lambda: look(cluster, 2)[::2] == (200, []))
    status, groups, stale = steady(8, lambda: look(cluster, 1))
    return (status == 200, "the taken-down item 1 not served, and a failed connector named",
            f"{status} {groups}, stale_sources {stale}, healthy {cluster.status().get('healthy')}; sources check: {checked}")


main(show)
