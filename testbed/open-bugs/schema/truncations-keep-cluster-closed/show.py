#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)

import threading

ROWS, PERIOD, PATIENCE = int(os.environ.get("ROWS", 1_500_000)), float(os.environ.get("PERIOD", 10)), 75
SMALL = ["trending"] + ["details%d" % n for n in range(10)]  # With videos, twelve tables.


def body():
    pg = Postgres(settings="fsync=off")
    pg.sql("create table videos (id int primary key, title text); insert into videos select g, 'video' from generate_series(1, %d) g" % ROWS)
    for table in SMALL:
        pg.sql("create table %s (id int primary key, n int)" % table)
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\n"
                      + "".join("  %s: {fields: {n: long}}\n" % table for table in SMALL)
                      + source(pg, ["table: videos, group: catalog"] + ["table: %s, group: %s" % (t, t) for t in SMALL]), heap="2g")
    cluster.await_running(90)
    need(until(lambda: cluster.total() == ROWS, 30, 0.5), "the first snapshot is not served")
    done = threading.Event()

    def refresh():
        """A job renews ten rows, which can hide nothing. The control does it with DELETE."""
        while not done.wait(PERIOD):
            pg.sql("begin; %s trending; insert into trending select g, g from generate_series(1, 10) g; commit"
                   % ("delete from" if CONTROL else "truncate"))

    # The slot is lost, as in any failover.
    pg.stop()
    for slot in os.listdir(pg.dir + "/pg_replslot"):
        shutil.rmtree(pg.dir + "/pg_replslot/" + slot)
    pg.start()
    threading.Thread(target=refresh, daemon=True).start()
    need(until(lambda: cluster.total() is None, 30), "the lost slot opened no gap")
    say("closed")
    need(until(lambda: "gone" in str(cluster.sources()) or cluster.total(), 100, 0.2), "the new snapshot is slow")
    copied = time.time()
    say("every table is copied:", cluster.sources())
    opened = until(lambda: cluster.total() == ROWS, PATIENCE, 0.5)
    took, reply = time.time() - copied, cluster.http("/v1/search", {})
    done.set()
    if not opened:
        say(reply, cluster.sources())
        stopped = time.time()
        need(until(lambda: cluster.total() == ROWS, PATIENCE, 0.5), "a sweep is just slow on this machine")
        say("open %.0f s after the job was stopped" % (time.time() - stopped))
    return bool(opened), "searches are answered once the tables are copied and swept", \
        "status %d, %.0f s after the copy" % (reply[0], took)


main(body)
