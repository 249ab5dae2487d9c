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
    body = "sourdough " + ("" if CONTROL else " ".join(os.urandom(4).hex() for _ in range(1000)))
    pg.sql("create table videos(id int primary key, title text, body text); insert into videos values (1, 'a', %s), (2, 'b', '')", body)
    connect.add(pg)

    def config(fields):
        return "owner: catalog\ngroups:\n  catalog: {fields: {%s}}\nsources:\n" % fields + connect.source("videos", topic, "catalog", "reuses_ids: false")
    cluster = Cluster(config("title: text"))
    until(90, lambda: view(cluster) == (200, 2, []), "the first load")
    code, text = cluster.cli("config", "apply", file("next.yaml", config("title: text, body: text")))
    need(code == 0, text)
    sleep(5)
    pg.sql("update videos set title = 'edited' where id = 1")
    within(30, lambda: (look(cluster, 1)[1].get("catalog") or {}).get("title") != "a")
    status, groups, stale = steady(11, lambda: look(cluster, 1))
    fields = groups.get("catalog") or {}
    need(fields.get("title") != "a", "the edit did not arrive")
    return (fields.get("title") == "edited" and fields.get("body") != body and not stale, "the row as edited after the apply, with its body, or else a pending group",
            f"{status} {str(fields)[:80]}, {view(cluster, q='sourdough')[1]} hits for a word of the body, stale_sources {stale}; {standing(cluster)}")


main(show)
