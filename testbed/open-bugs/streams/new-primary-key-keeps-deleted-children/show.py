#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka = Kafka()
    connect, pg = Connect(kafka), Postgres()
    kafka.topic("db.public.videos")
    kafka.topic("db.public.offers")
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b');
              create table offers(id serial, video_id int, country text, price int, primary key (video_id, country));
              insert into offers(video_id, country, price) values (1, 'DE', 5), (1, 'FR', 6)""")
    connect.add(pg)
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\n  offers: {fields: {country: keyword, price: long}}\nsources:\n"
                      + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("offers", "db.public.offers", "offers", "many: true, paths: {id: after.video_id}"))
    until(90, lambda: view(cluster) == (200, 2, []) and "offers" in look(cluster, 1)[1], "the first load")
    if not CONTROL:
        pg.sql("alter table offers drop constraint offers_pkey, add primary key (id)")
    pg.sql("delete from offers where country = 'FR'; update offers set price = 9 where country = 'DE'")
    within(30, lambda: 9 in (look(cluster, 1)[1].get("offers") or {}).get("price", []))
    status, groups, stale = steady(11, lambda: look(cluster, 1))
    return (groups.get("offers") not in (None, {"country": ["DE"], "price": [9]}) and not stale, "the one offer DE for 9, or at least the source named",
            f"{status} {groups.get('offers')}, stale_sources {stale}; {standing(cluster)}")


main(show)
