#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)

# For each table: the type of its key, and three keys in PostgreSQL's order.
KEYS = {
    "credits": ("uuid", ["01941f29-7c00-7000-8000-000000000001", "01941f2a-7c00-7000-8000-000000000001",
                         "01941f2b-7c00-7000-8000-000000000001"]),  # version 7, made a minute apart
    "chapters": ("numeric", ["1.25", "1.5", "2"]),
    "edits": ("timestamptz", ["2026-03-01 09:30:00.123456Z", "2026-03-01 09:30:00.98765Z", "2026-03-01 09:30:01Z"]),
    "images": ("int", ["-2", "-1", "0"]),
}
if CONTROL:
    KEYS = {table: ("int", ["9", "10", "11"]) for table in KEYS}


def body():
    pg = Postgres()
    pg.sql("""create table videos (id int primary key, title text);
              create table people (id text primary key, name text, banned boolean);
              insert into videos values (1, 'by the first person'), (2, 'by nobody');
              insert into people values ('first', 'A', false), ('second', 'B', false), ('third', 'C', false)""")
    for table, (type, keys) in KEYS.items():
        pg.sql("create table %s (video_id int, key %s, who text, primary key (video_id, key))" % (table, type))
        for key, who in zip(keys, ["first", "second", "third"]):
            pg.sql("insert into %s values (1, '%s', '%s')" % (table, key, who))
        need(pg.sql("select array_agg(who order by key) from " + table)[0][0] == ["first", "second", "third"], "order")
    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text}}
  lead: {link: credits.who, fields: {name: text, banned: boolean}, hide_when: {banned: true}}
""" + "".join("  %s: {fields: {who: keyword}}\n" % table for table in KEYS)
        + source(pg, ["table: videos, group: catalog", "table: people, group: lead"]
                 + ["table: %s, group: %s, id: video_id, many: true" % (table, table) for table in KEYS]))
    cluster.await_running()
    item = need(until(lambda: cluster.item(1), 10), "video 1 is not served")
    wrong = {KEYS[table][0]: item[table]["who"] for table in KEYS if item[table]["who"] != ["first", "second", "third"]}
    pg.sql("update people set banned = true where id = 'first'")
    hidden = until(lambda: cluster.http("/v1/items/1")[0] == 404, 12)
    return bool(hidden) and not wrong, "each list in the order of its keys, and the video hidden by its first person's ban", \
        "lists out of order: %s; the video is %s" % (wrong or "none", "hidden" if hidden else "served")


main(body)
