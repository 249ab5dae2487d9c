#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)

import re, threading

ROWS, PERIOD, PATIENCE = int(os.environ.get("ROWS", 4_000_000)), 5, 120


def body():
    pg = Postgres(settings="fsync=off")
    pg.sql("""create table videos (id int primary key, title text);
              create table trending (id int primary key, rank int);
              insert into videos select g, 'video ' || md5(g::text) from generate_series(1, %d) g""" % ROWS)
    # The control has the same job. Its publication lists the tables, so a TRUNCATE starts no epoch.
    pg.sql("create publication everything for " + ("table videos, trending" if CONTROL else "all tables"))
    done = threading.Event()

    def refresh():
        while not done.wait(PERIOD):
            pg.sql("begin; truncate trending; insert into trending select g, g from generate_series(1, 10) g; commit")

    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text}}
  trending: {fields: {rank: long}}
""" + source(pg, ["table: videos, group: catalog", "table: trending, group: trending"], publication="everything"), heap="2g")
    threading.Thread(target=refresh, daemon=True).start()
    began, total, last, restarts = time.time(), 0, 0, 0
    while total != ROWS and time.time() - began < PATIENCE:
        time.sleep(1)
        total, states = cluster.total(), cluster.sources()
        say(total, states)
        for reached in re.findall(r"videos, past id (\d+)", str(states)):
            restarts, last = restarts + (int(reached) < last), int(reached)
    done.set()
    need(total == ROWS or restarts > 2, "the copy is just slow on this machine")
    return total == ROWS, "all %d videos are served" % ROWS, \
        "%s after %.0f s, in which their copy started over %d times" % (total, time.time() - began, restarts)


main(body)
