#!/usr/bin/env python3
# Needs: postgres psycopg2
"""In PostgreSQL, editing and then deleting a creator serves the videos of her banned network. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    pg = Postgres()
    pg.sql("""create table videos(id text primary key, title text, creator_id text); create table networks(id text primary key, banned boolean);
      create table creators(id text primary key, state text, network_id text, first text, name text generated always as (upper(first)) stored);
      insert into networks values ('n1', false); insert into creators values ('c9', 'ok', 'n1', 'ada'); insert into videos values ('a', 'video', 'c9')""")
    c = Cluster(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text, creator_id: keyword}}}}
  creator: {{link: catalog.creator_id, fields: {{name: text, state: keyword, network_id: keyword}}, hide_when: {{state: [banned]}}}}
  network: {{link: creator.network_id, fields: {{banned: boolean}}, hide_when: {{banned: true}}}}
sources:
  shop:
    type: postgres
    url: '{pg.url}'
    user: postgres
    tables: [{{table: videos, group: catalog}}, {{table: creators, group: creator}}, {{table: networks, group: network}}]
""")
    until(90, lambda: view(c) == (200, 1, []), "the first load")
    pg.sql("update networks set banned = true")
    until(20, lambda: look(c, "a")[0] == 404, "the network's ban hides the video")
    # The name is generated, so the connector must read the row. A migration's lock makes it wait, and the row is then gone.
    other = pg.connect()
    if not CONTROL:
        other.execute("begin; update creators set first = 'deleted user'; commit; begin; lock table creators")
        sleep(4)
    other.execute("delete from creators; commit")
    sleep(10)
    say(standing(c), "healthy:", c.status().get("healthy"))
    return look(c, "a")[0] == 200, "the video of the banned network stays hidden", look(c, "a")


main(show)
