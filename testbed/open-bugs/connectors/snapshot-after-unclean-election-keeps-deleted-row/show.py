#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
"""After a partition loses its end, the snapshot that ends the gap keeps deleted rows. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka, T = Brokers(), "db.public.videos"
    connect, pg = Connect(kafka), Postgres()
    kafka.topic(T, UNCLEAN)
    pg.sql("create table videos(id int primary key, title text); insert into videos select i, 'old' from generate_series(1, 10) i")
    connect.add(pg)
    c = Cluster(CATALOG + "sources:\n" + connect.source("videos", T, "catalog", "reuses_ids: false"))
    until(90, lambda: view(c) == (200, 10, []), "the first load")
    kafka.lose_follower(T)
    for i in range(30):
        pg.sql(f"update videos set title = 'edit {i}' where id = 1")
    last = 1 if CONTROL else 5
    pg.sql(f"update videos set title = 'last edit' where id = {last}")
    until(60, lambda: look(c, last)[1].get("catalog") == {"title": "last edit"}, "the edits are served")
    kafka.elect_unclean(T)
    until(90, lambda: view(c)[0] == 503, "the gap closes searches")
    say(standing(c))
    start_over(connect, pg, "delete from videos where id in (5, 6)")
    until(120, lambda: view(c)[::2] == (200, []), lambda: "the new snapshot ends the gap: " + standing(c))
    sleep(12)
    say(marks(kafka, T), standing(c), "healthy:", c.status().get("healthy"))
    got = view(c), look(c, 5), look(c, 6)[0]
    return got[0][1] != 8, "8 items, and neither 5 nor 6", f"search {got[0]}, item 5 {got[1]}, item 6 {got[2]}"


main(show)
