#!/usr/bin/env python3
# Needs: postgres psycopg2
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    pg = Postgres()
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b');
              create table moderation(id int primary key, status text); insert into moderation values (2, 'ok')""")
    start = CATALOG + MODERATION + f'sources:\n  shop:\n    type: postgres\n    url: "{pg.url}"\n    user: postgres\n    tables:\n      - {{table: videos, group: catalog}}\n'
    cluster = Cluster(start + "      - {table: moderation, group: moderation}\n")
    until(90, lambda: view(cluster) == (200, 2, []), "the first load")
    pg.sql("alter table moderation rename to reviews")
    until(60, lambda: view(cluster)[0] == 503, "the broken table's gap closes searches")
    pg.sql("insert into reviews values (1, 'removed')")
    sleep(5)
    code, text = apply(cluster, start + ("      - {table: reviews, group: moderation}\n" if CONTROL else ""))  # the control mends the mapping
    say("config apply:", code, text)
    within(40, lambda: view(cluster)[::2] == (200, []))
    status, groups, stale = steady(6, lambda: look(cluster, 1))
    return (status == 200, "503 until the gap is accepted or its group is reloaded, or the item hidden",
            f"{status} {groups}, stale_sources {stale}, healthy {cluster.status().get('healthy')}")


main(show)
