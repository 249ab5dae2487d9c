#!/usr/bin/env python3
# Needs: postgres psycopg2
"""Behind a large transaction, a block is not announced if a harmless child of its item follows it. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    pg = Postgres("-c fsync=off")
    pg.sql("""create table videos(id text primary key, title text); create table stats(id text primary key, views int);
      create table blocks(id text, region text, primary key (id, region)); insert into videos values ('a', 'video'), ('b', 'video')""")
    c = Cluster(CATALOG + f"""  stats: {{fields: {{views: long}}}}
  blocks: {{fields: {{region: keyword}}, hide_when: {{region: [world]}}}}
sources:
  shop:
    type: postgres
    url: '{pg.url}'
    user: postgres
    tables: [{{table: videos, group: catalog}}, {{table: stats, group: stats}}, {{table: blocks, group: blocks, many: true}}]
""", heap="1g")
    until(90, lambda: view(c) == (200, 2, []), lambda: "the first load: " + standing(c))
    pg.sql("insert into stats select i, 0 from generate_series(1, 1500000) i")
    pg.sql("insert into blocks values ('b', 'world'), " + ("('a', 'DE'), ('a', 'world')" if CONTROL else "('a', 'world'), ('a', 'DE')"))
    began, took = now(), {}
    until(200, lambda: took.update({id: round(now() - began, 1) for id in "ab" if id not in took and look(c, id)[0] == 404}) or len(took) == 2, "both are hidden")
    return took["a"] > took["b"] + 3, "both blocks of one statement hide their items at about the same time", f"seconds: {took}"


main(show)
