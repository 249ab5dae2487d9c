#!/usr/bin/env python3
# Needs: postgres psycopg2
"""With no room to copy its slot, a new epoch drops unread changes and opens no gap. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    pg = Postgres("-c max_replication_slots=" + ("4" if CONTROL else "2"))
    pg.sql("create table videos(id text primary key, title varchar(50)); create table moderation(id text primary key, status text);"
           "insert into videos values ('a', 'first'), ('b', 'second'); insert into moderation values ('a', 'ok'), ('b', 'ok')")
    c = Cluster(CATALOG + MODERATION + "  stats: {fields: {views: long}}\n"
                f"sources:\n  shop: {{type: postgres, url: '{pg.url}', user: postgres, tables: [{{table: videos, group: catalog}}, {{table: moderation, group: moderation}}]}}\n")
    until(90, lambda: view(c) == (200, 2, []), "the first load")
    c.put(P("a", "stats", 1, views=1000))
    pg.sql("select pg_create_physical_replication_slot('standby')")
    c.stop(0)
    pg.sql("delete from videos where id = 'a'")
    pg.sql("insert into videos values ('a', 'another video')")
    pg.sql("update moderation set status = 'removed' where id = 'b'")
    pg.sql("alter table videos alter title type text")
    report = pg.connect()
    report.execute("begin; create temporary table report as select 1")
    c.start(0)
    until(60, lambda: c.status(), "the node is back")
    sleep(25)
    during = look(c, "b")
    say(standing(c), "; b:", during)
    report.execute("commit")
    until(90, lambda: view(c)[::2] == (200, []), "the source runs")
    sleep(6)
    after = look(c, "a")
    say(standing(c), "healthy:", c.status().get("healthy"))
    return (during[0] == 200 or (after[1].get("stats") and not after[2]), "b hidden or searches closed, and the new a without the old one's views",
            f"b after 25 s {during}; a in the end {after}")


main(show)
