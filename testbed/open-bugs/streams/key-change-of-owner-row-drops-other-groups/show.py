#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    """LIFE=1 names a life in both tables, and LIFE=0 names none."""
    life = "paths: {life: after.born}" if os.environ.get("LIFE", "0") == "1" else ""
    kafka = Kafka()
    connect, pg = Connect(kafka), Postgres()
    kafka.topic("db.public.videos")
    kafka.topic("db.public.stats")
    pg.sql("""create table videos(channel int, id int unique, title text, born bigint, primary key (channel, id)); insert into videos values (1, 1, 'a', 500), (1, 2, 'b', 500);
              create table stats(id int primary key references videos(id), views int, born bigint); insert into stats values (1, 10, 500), (2, 20, 500)""")
    connect.add(pg)
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {title: text, channel: long}}\n  stats: {fields: {views: long}}\n  quality: {fields: {score: double}}\nsources:\n"
                      + connect.source("videos", "db.public.videos", "catalog", life or "reuses_ids: false") + connect.source("stats", "db.public.stats", "stats", life))
    until(90, lambda: view(cluster) == (200, 2, []) and "stats" in look(cluster, 1)[1], "the first load")
    cluster.put(P("1", "quality", 1, score=0.9))
    pg.sql(f"update videos set title = 'moved', channel = {1 if CONTROL else 2} where id = 1")
    within(30, lambda: look(cluster, 1)[1].get("catalog", {}).get("title") == "moved")
    status, groups, stale = steady(11, lambda: look(cluster, 1))
    return (groups.get("stats") != {"views": 10} or groups.get("quality") != {"score": 0.9}, "the updated item with its stats and its quality",
            f"{status} {groups}, stale_sources {stale}; {standing(cluster)}")


main(show)
