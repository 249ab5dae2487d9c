#!/usr/bin/env python3
# Needs: postgres psycopg2
"""Four nodes. The disk of the connector's node is full, or with HANG=1 hangs. CONTROL=1 strikes that of another node. Needs root, for a tmpfs."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

YAML = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  moderation: {fields: {state: keyword}, hide_when: {state: [removed]}}
sources:
  shop:
    type: postgres
    url: %s
    tables: [{table: videos, group: catalog}, {table: verdicts, group: moderation}]
"""
ROWS, PATIENCE, HANG = 30000, 60, os.environ.get("HANG") == "1"


def show():
    with Postgres() as pg:
        pg.sql(f"create table videos(id text primary key, title text); create table verdicts(id text primary key, state text);"
               f"insert into videos select 'v' || n, repeat('rye bread ', 30) from generate_series(1, {ROWS}) n")
        with Cluster(4, ["--replace-after=15"], config=YAML % pg.url) as c:
            disks = {n: small_disk(c, n) for n in range(4)}
            flags = {n: disk_that_can_hang(c, n) for n in range(4) if HANG}
            spoil = lambda n: flags[n].touch() if HANG else fill(disks[n])
            c.start(0, 1, 2, 3)
            until(120, lambda: c.count(0) == ROWS, "the snapshot")
            c.whole()
            sleep(8)
            runner = c.number(c.whole()["sources"][0]["node"])
            bad, asked = (runner + 1) % 4 if CONTROL else runner, (runner + 2) % 4
            say(f"the connector runs on node {runner}; the disk of node {bad} goes bad")
            spoil(bad)
            sleep(3)
            spoil(bad)
            pg.sql("update videos set title = title || ' edited'")
            pg.sql("insert into verdicts values ('v1', 'removed')")
            began = now()
            hidden = within(PATIENCE, lambda: spoil(bad) or c.call(asked, "GET", "/v1/items/v1")[0] == 404)
            status = c.status(asked)
            say(status["sources"], status["problems"], [(s["staging"], s["search"]) for s in status["shards"]])
            say(c.call(asked, "GET", "/v1/items/v1")[1][-150:])
            return not hidden, "expected a takedown to take effect with one disk of four out; got " + (
                f"that after {now() - began:.0f} s" if hidden else
                f"the item still served after {PATIENCE} s (--replace-after is 15 s), and the connector still on node {c.number(status['sources'][0]['node'])}, whose disk it is")


own_mounts()
run(show)
