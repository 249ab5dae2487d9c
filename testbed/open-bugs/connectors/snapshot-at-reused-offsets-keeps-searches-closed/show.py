#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
"""After a partition loses a snapshot's end, the next snapshot is ignored and searches stay closed. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka, T = Brokers(), "db.public.videos"
    connect, pg = Connect(kafka), Postgres()
    kafka.topic(T, UNCLEAN)
    pg.sql("create table videos(id int primary key, title text); insert into videos select i, 'old' from generate_series(1, 10) i")
    if not CONTROL:
        kafka.lose_follower(T)
    connect.add(pg)
    c = Cluster(CATALOG + "sources:\n" + connect.source("videos", T, "catalog", "reuses_ids: false"))
    until(90, lambda: view(c) == (200, 10, []), "the first load")
    if CONTROL:
        kafka.lose_follower(T)
    pg.sql("update videos set title = 'edit' where id = 1")
    until(60, lambda: look(c, 1)[1].get("catalog") == {"title": "edit"}, "the edit is served")
    kafka.elect_unclean(T)
    until(90, lambda: view(c)[0] == 503, "the gap closes searches")
    start_over(connect, pg)
    within(45, lambda: view(c) == (200, 10, []))
    say(marks(kafka, T), standing(c))
    return view(c)[0] != 200, "the new snapshot ends the gap", view(c)


main(show)
