#!/usr/bin/env python3
# Needs: postgres psycopg2
"""A creator's move out of a banned network overtakes the takedowns that came before it. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    pg = Postgres()
    pg.sql("""create table videos(id int primary key, title text, creator_id text); create table moderation(id int primary key, status text);
      create table creators(id text primary key, network_id text); create table networks(id text primary key, banned boolean);
      insert into networks values ('bad', true), ('good', false); insert into creators values ('c9', 'bad'), ('c1', 'good');
      insert into videos select i, 'video', case when i % 200 = 0 then 'c9' else 'c1' end from generate_series(1, 20000) i;
      insert into moderation select id, 'ok' from videos""")
    c = Cluster(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text, creator_id: keyword}}}}
{MODERATION}
  creator: {{link: catalog.creator_id, fields: {{network_id: keyword}}}}
  network: {{link: creator.network_id, fields: {{banned: boolean}}, hide_when: {{banned: true}}}}
sources:
  shop:
    type: postgres
    url: '{pg.url}'
    user: postgres
    tables: [{{table: videos, group: catalog}}, {{table: moderation, group: moderation}}, {{table: creators, group: creator}}, {{table: networks, group: network}}]
""")
    until(120, lambda: view(c) == (200, 19900, []), lambda: f"the first load: {view(c)} {standing(c)}")
    pardon = "update networks set banned = false" if CONTROL else "update creators set network_id = 'good' where id = 'c9'"
    pg.sql(f"begin; update moderation set status = 'removed'; {pardon}; commit")
    began, seen = now(), []
    while now() - began < 12:
        if total := view(c, filter={"catalog.creator_id": "c9"})[1]:
            seen.append((round(now() - began, 2), total))
        sleep(0.01)
    need(view(c)[1] == 0, "all are hidden in the end")
    return seen, "her videos, which are hidden before and after the transaction, are never served", (
        f"{len(seen)} searches served up to {max(n for _, n in seen)} of them, from {seen[0][0]} to {seen[-1][0]} s after the commit" if seen else "that")


main(show)
