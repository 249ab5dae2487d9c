#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)


def body():
    pg = Postgres()
    pg.sql("""create table videos (id int primary key, title text);
              create table reviews (id int primary key, state text);
              insert into videos select g, 'video' from generate_series(1, 9000) g;
              insert into reviews select g, 'approved' from generate_series(1, 8999) g""")
    standby = pg.standby("standby", 1)
    config = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  review: {fields: {state: keyword}, required: true, hide_when: {state: [rejected]}}
""" + source(pg, ["table: videos, group: catalog", "table: reviews, group: review"])
    both = '"postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres?targetServerType=primary"' % (pg.port, standby.port)
    cluster = Cluster(config.replace(pg.url, both))
    cluster.await_running()
    need(until(lambda: cluster.total() == 8999, 20), "the first state is wrong")
    standby.stop()  # It never gets the next commits.
    steps = ["delete from videos where id = 9000", "insert into reviews values (9000, 'approved')"]
    for step in reversed(steps) if CONTROL else steps:  # The trigger is a row that comes after the delete.
        pg.sql(step)
        time.sleep(2)
    need(until(lambda: cluster.total(include_hidden=True) == 8999, 10), "the delete is not served")
    pg.stop("immediate")
    standby.start()
    standby.tool("pg_ctl", "-w", "-D", standby.dir, "promote")
    standby.sql("update videos set title = 'promoted' where id = 1")
    need(until(lambda: "promoted" in str(cluster.item(1)), 60), "no failover")
    cluster.await_running()
    say(cluster.cli("dead-letters", "replay", "shop", "--as-new"))
    need(until(lambda: cluster.total(include_hidden=True) == 9000, 20), "the video did not come back")
    need(not standby.sql("select from reviews where id = 9000"), "the approval was not lost")
    time.sleep(20)
    status, reply = cluster.http("/v1/items/9000")
    need(status in (200, 404), reply)
    say(reply, cluster.sources())
    return status == 404, "video 9000 is hidden, as it has no review", \
        "it is hidden" if status == 404 else "it is served with %s, marks: %s" % (groups_of(reply)["review"], reply.get("stale_sources"))


main(body)
