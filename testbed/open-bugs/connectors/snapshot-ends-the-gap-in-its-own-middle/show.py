#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
"""A snapshot that has lost rows ends the very gap that reported them, and a takedown is served. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka, T = Brokers(), "verdicts"
    connect, pg = Connect(kafka), Postgres()
    kafka.topic("db.public.moderation", replicas=[[1]])
    kafka.topic(T, UNCLEAN)
    pg.sql("create table moderation(id int primary key, status text);"
           "insert into moderation select i, case i when 13 then 'removed' else 'ok' end from generate_series(1, 20) i")
    connect.add(pg)
    until(60, lambda: kafka.count("db.public.moderation") == 20, "the snapshot")
    rows = records(kafka, "db.public.moderation")  # sent on unchanged, so that the fault comes at an exact record
    connect.kill()
    c = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("verdicts", T, "moderation", ask=False))
    c.put(*[P(str(i), "catalog", 1, title="video") for i in range(1, 21)])
    forward(kafka, T, rows[:5])
    kafka.lose_follower(T)
    forward(kafka, T, rows[5:10])
    until(60, lambda: "moderation" in look(c, 10)[1], "ten rows are read")
    sleep(2)
    c.stop(0)
    forward(kafka, T, rows[10:15])
    kafka.elect_clean(T) if CONTROL else kafka.elect_unclean(T)
    c.start(0)
    if not CONTROL:
        until(90, lambda: "no longer has" in standing(c) and view(c)[0] == 503, "the gap closes searches")
    say(standing(c))
    kafka.producer = kafka.fresh()
    forward(kafka, T, rows[15:])
    within(40, lambda: view(c)[::2] == (200, []))
    sleep(12)
    say(marks(kafka, T), standing(c), "healthy:", c.status().get("healthy"))
    return look(c, 13)[0] == 200, "the taken-down item 13 is not served", f"item 13 {look(c, 13)}, search {view(c)}"


main(show)
