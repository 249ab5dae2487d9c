#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "moderation")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'banned'), (2, 'fine');
              create table moderation(id int primary key, status text); insert into moderation values (1, 'removed'), (2, 'ok');
              create table large(id int primary key)""")
    tables = {"table.include.list": "public.videos,public.large,public.moderation"}
    if not CONTROL:  # a trial of the connector under another prefix, which is then deleted
        connect.add(pg, {**tables, "topic.prefix": "trial", "slot.name": "trial"})
        pg.sql("update videos set title = 'good' where id = 2")
        until(30, lambda: "lsn_proc" in connect.call("GET", "/connectors/db/offsets")[1], "the trial's offset")
        connect.must("DELETE", "/connectors/db")
    pg.sql("insert into large select generate_series(1, 150000)")
    writer = pg.connect()
    writer.execute("begin; insert into large values (0)")  # Debezium's new slot waits for any open transaction
    connect.add(pg, tables, wait=False)
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("moderation", "db.public.moderation", "moderation"))
    sleep(15)
    need(kafka.count("db.public.videos") == 0, "the snapshot has not begun")
    say("before the snapshot:", view(cluster), standing(cluster), connect.call("GET", "/connectors/db/offsets")[1])
    writer.execute("commit")
    served = []

    def loaded():
        if (seen := look(cluster, 1))[0] == 200:
            served.append((now(), seen))
        return look(cluster, 2)[1].get("moderation")
    until(200, loaded, lambda: "the first load: " + standing(cluster))
    return (served, "the taken-down item 1 never served",
            f"it was served for {served[-1][0] - served[0][0]:.0f} s, in {sum(not s[2] for _, s in served)} of {len(served)} replies with no mark" if served else "it never was")


main(show)
