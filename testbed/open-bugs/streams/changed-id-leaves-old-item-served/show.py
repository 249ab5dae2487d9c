#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka = Kafka()
    connect, pg, topic = Connect(kafka), Postgres(), "db.public.videos"
    kafka.topic(topic)
    pg.sql("create table videos(pk serial primary key, slug text unique not null, title text); insert into videos(slug, title) values ('old', 'a video'), ('other', 'x')")
    if CONTROL:
        pg.sql("alter table videos replica identity full")
    connect.add(pg)
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\nsources:\n" + connect.source("videos", topic, "catalog", "paths: {id: after.slug}"))
    checked = cli("sources", "check", cluster.config)[1]
    until(90, lambda: view(cluster) == (200, 2, []), "the first load")
    pg.sql("update videos set slug = 'new' where slug = 'old'")
    until(30, lambda: look(cluster, "new")[0] == 200, "the new id")
    pg.sql("delete from videos where slug = 'new'")
    until(30, lambda: look(cluster, "new")[0] == 404, "the delete")
    status, groups, stale = steady(12, lambda: look(cluster, "old"))
    return (status == 200, "404 for the deleted row's first id",
            f"{status} {groups}, stale_sources {stale}; {standing(cluster)}; sources check: {checked.splitlines()[-1]}")


main(show)
