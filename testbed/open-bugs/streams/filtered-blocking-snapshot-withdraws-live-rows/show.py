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
    kafka.topic("signals")
    pg.sql("create table videos(id int primary key, title text); insert into videos select g, 't' || g from generate_series(1, 100) g")
    connect.add(pg, {"signal.enabled.channels": "kafka", "signal.kafka.topic": "signals", "signal.kafka.bootstrap.servers": kafka.address})
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\nsources:\n" + connect.source("videos", topic, "catalog", "reuses_ids: false"))
    until(90, lambda: view(cluster) == (200, 100, []), "the first load")
    if CONTROL:  # Debezium has then streamed a commit
        pg.sql("update videos set title = 'edited' where id = 50")
        until(30, lambda: kafka.count(topic) == 101, "the edit")
    before = kafka.count(topic)
    only = {"data-collection": "public.videos", "filter": "select * from public.videos where id > 40"}
    kafka.send("signals", ("db", {"type": "execute-snapshot", "data": {"type": "blocking", "data-collections": ["public.videos"], "additional-conditions": [only]}}))
    until(90, lambda: kafka.count(topic) == before + 60, "the blocking snapshot", 0.5)
    status, total, stale = steady(12, lambda: view(cluster))
    need(status == 200, f"a search was answered {status}")
    return total != 100, "all 100 rows of the table served", f"{total}, item 1 answers {look(cluster, 1)[0]}, stale_sources {stale}; {standing(cluster)}"


main(show)
