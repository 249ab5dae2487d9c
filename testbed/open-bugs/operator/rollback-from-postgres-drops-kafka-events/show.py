#!/usr/bin/env python3
# Needs: confluent_kafka postgres psycopg2
"""After a group was moved to PostgreSQL and rolled back, its Kafka events are dropped in silence. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

import lib
GROUPS = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  moderation: {fields: {state: keyword}, hide_when: {state: [down]}}
  rights: {fields: {state: keyword}, hide_when: {state: [down]}}
sources:
"""


def show():
    kafka, pg = Kafka(PORT + 100), Postgres(PORT + 110)
    debezium = Debezium(kafka)
    for table in "moderation", "rights":
        kafka.topic(table)
        pg.sql("create table %s (id text primary key, state text); insert into %s values ('a', 'ok'), ('b', 'ok'), ('c', 'ok')" % (table, table))
    topics = GROUPS + """  events: {type: kafka, brokers: "%s", topic: moderation, group: moderation}
  changes: {type: kafka, brokers: "%s", topic: rights, group: rights, format: debezium}
""" % (kafka.address, kafka.address)
    tables = GROUPS + """  shop: {type: postgres, url: "postgresql://127.0.0.1:%d/postgres", user: postgres,
         tables: [{table: moderation, group: moderation}, {table: rights, group: rights}]}
""" % pg.port
    kafka.send("moderation", [(i, {"id": i, "version": 7, "fields": {"state": "ok"}}) for i in "abc"])
    debezium.snapshot("rights", [{"id": i, "state": "ok"} for i in "abc"], True, True)
    c = Cluster("c", topics)
    c.put([{"id": i, "group": "catalog", "version": 1, "fields": {"title": "Rye"}} for i in "abcd"])

    def healthy(step):
        time.sleep(3)
        until("health " + step, lambda: c.status()["healthy"], 90)
        say(step, json.dumps(c.item("c")))
    healthy("with the topics")
    # The trigger: the groups are moved to the PostgreSQL connector. The control only removes their sources.
    c.must("config", "apply", lib.write_file("next.yaml", GROUPS.replace("sources:\n", "") if CONTROL else tables))
    healthy("after the change")
    pg.sql("insert into rights values ('d', 'ok')")
    debezium.insert("rights", {"id": "d", "state": "ok"})
    time.sleep(3)
    say(c.must("config", "rollback"))
    healthy("after the rollback")
    kafka.send("moderation", [("a", {"id": "a", "version": 8, "fields": {"state": "down"}})])
    debezium.insert("rights", {"id": "b", "state": "down"}, {"id": "d", "state": "down"}, op="u")
    time.sleep(15)
    reply, status = c.search({"limit": 10}), c.status()
    served = sorted(h["id"] for h in reply["hits"])
    return served != ["c"], "only c, since a plain event took a down and Debezium's took b and d down 15 s ago", \
        "%s served; stale_sources %s, problems %s" % (served, reply.get("stale_sources"), status["problems"])


lib.main(show)
