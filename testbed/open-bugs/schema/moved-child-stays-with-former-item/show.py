#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)

import random, threading

FAULT = "none" if CONTROL else os.environ.get("FAULT", "kill")  # or: stop, connection, postgres
VIDEOS, BLOCKS = 50_000, 100


def body():
    pg = Postgres(settings="fsync=off")
    pg.sql("""create table videos (id int primary key, title text);
              create table blocks (id serial primary key, video_id int references videos, region text, checked int);
              create index on blocks (video_id);
              create table views (n int);
              insert into videos select g, 'video' from generate_series(1, %d) g;
              insert into blocks select g, g, 'world', 0 from generate_series(1, %d) g""" % (VIDEOS, BLOCKS))
    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text}}
  blocks: {fields: {region: keyword}, hide_when: {region: [world]}}
""" + source(pg, ["table: videos, group: catalog", "table: blocks, group: blocks, id: video_id, many: true"]))
    cluster.await_running()

    def difference():
        """The videos that show a block and have none, or the reverse; None until an unmarked reply comes."""
        hits, marked = cluster.scan(filter={"blocks.region": "world"}, include_hidden=True)
        if hits is None or (marked and cluster.sources()[0][1] != "paused"):  # The audit pauses it over such a block.
            return None
        return {int(id) for id in hits} ^ {id for id, in pg.sql("select video_id from blocks")}

    def move(done):
        cursor = pg.connect().cursor()
        try:
            for _ in range(5000):
                cursor.execute("update blocks set video_id = %s where id = %s",
                               (random.randint(2, VIDEOS), random.randint(1, BLOCKS)))
                if done.wait(0.0005):
                    break
        except psycopg2.Error:
            pass

    end, trial, wrong = time.time() + 220, 0, set()
    while not wrong and trial < 20 and time.time() < end:
        trial += 1
        # An edit of the blocks, a large commit to a table that is not mapped, and then moves of the blocks.
        other = pg.connect().cursor()
        other.execute("begin; truncate views; insert into views select generate_series(1, 600000)")
        pg.sql("update blocks set checked = checked + 1")
        other.execute("commit")
        done = threading.Event()
        mover = threading.Thread(target=move, args=(done,), daemon=True)
        position = pg.sql("select pg_current_wal_lsn()")[0][0]
        mover.start()
        until(lambda: other.execute("select 1 from pg_stat_replication where sent_lsn >= %s", (position,))
              or other.fetchall(), 20, 0.002)
        time.sleep(random.uniform(0.01, 0.06))
        if FAULT in ("kill", "stop"):
            cluster.kill(0, signal.SIGKILL if FAULT == "kill" else signal.SIGTERM)
        elif FAULT == "connection":
            other.execute("select pg_terminate_backend(active_pid) from pg_replication_slots")
        elif FAULT == "postgres":
            pg.stop()
            pg.start()
        done.set()
        mover.join()
        cluster.start()
        pg.sql("insert into videos values (%s, 'marker')", -trial)
        need(until(lambda: cluster.item(-trial), 60), "the source does not go on: %s" % cluster.sources())
        cluster.await_running()
        until(lambda: difference() == set(), 30, 0.5)
        wrong = difference()
        need(wrong is not None, "replies stay marked: %s" % cluster.sources())
        say("trial", trial, "wrong:", len(wrong))
    if wrong:
        say(cluster.http("/v1/items/%d?include_hidden=true" % min(wrong)),
            "its rows:", pg.sql("select * from blocks where video_id = %s", min(wrong)), cluster.sources())
    return not wrong, "the blocked videos are those of the table", \
        "%d differ 30 s after fault %d, and the source is %s" % (len(wrong), trial, cluster.sources()[0][1]) \
        if wrong else "they are, %d times" % trial


main(body)
