#!/usr/bin/env python3
# Needs: confluent_kafka postgres psycopg2
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, old = stack("videos", "moderation")
    new = Postgres(n=1)
    for pg in (old, new):
        pg.sql("""create table videos(id int primary key, title text); insert into videos select g, 't' from generate_series(1, 20) g;
                  create table moderation(id int primary key, status text); insert into moderation values (1, 'removed'), (2, 'removed')""")
    old.sql("select pg_switch_wal()")  # it has run for longer
    connect.add(old)
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("moderation", "db.public.moderation", "moderation"))
    old.sql("insert into moderation values (5, 'removed'); update videos set title = 'edited' where id = 9")
    new.sql("update videos set title = 'edited' where id = 9")
    until(90, lambda: view(cluster) == (200, 17, []), "the first load")
    old.sql("delete from moderation where id = 5")
    until(30, lambda: view(cluster) == (200, 18, []), "the pardon")
    # The move, as docs/debezium.md has it: the new connector takes its initial snapshot into the same topics.
    connect.halt()
    connect.reset()
    connect.connectors["db"]["database.port"] = str(new.port)
    connect.submit("db")
    connect.resume()
    need(steady(10, lambda: view(cluster)) == (200, 18, []), lambda: "the move did not end: " + standing(cluster))
    new.sql(f"insert into moderation values ({6 if CONTROL else 5}, 'removed')")
    sleep(5)
    within(40, lambda: view(cluster) == (200, 17, []))
    return view(cluster) != (200, 17, []), "17 items served, as nothing was lost since the snapshot", f"{view(cluster)}; {standing(cluster)}"


main(show)
