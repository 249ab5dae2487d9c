#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    from confluent_kafka import TopicPartition
    topic = "db.public.videos"
    kafka, connect, pg = stack("videos", partitions=2)
    pg.sql("create table videos(id int primary key, title text); insert into videos select i, 'a' from generate_series(1, 10) i; create table large(id int primary key)")
    connect.add(pg, {"table.include.list": "public.large,public.videos"})
    config = CATALOG + "sources:\n" + connect.source("videos", topic, "catalog", "reuses_ids: false")
    cluster = Cluster(config)
    until(90, lambda: view(cluster) == (200, 10, []), "the first load")
    quiet, busy = ({p: e["after"]["id"] for p, _, e in kafka.events(topic)}[p] for p in (0, 1))
    connect.halt()
    until(30, lambda: not pg.sql("select 1 from pg_replication_slots where active"), "the slot is free")
    pg.sql("select pg_drop_replication_slot('debezium'); update videos set title = 'b'; insert into large select generate_series(1, 60000)")
    connect.reset()
    before, streams = connect.log().count("Exporting data from table"), connect.streams()
    connect.resume(wait=CONTROL)
    until(60, lambda: connect.log().count("Exporting data from table") > before, "the snapshot begins", 0.01)
    pg.sql(f"update videos set title = 'c' where id = {quiet}")  # during the snapshot; in the control, after it
    connect.await_stream(streams)
    for n in range(5):
        pg.sql(f"update videos set title = 'edit {n}' where id = {busy}")
    until(60, lambda: look(cluster, busy)[1].get("catalog") == {"title": "edit 4"}, "the busy partition is read to its end")
    sleep(30)
    say("before:", view(cluster), standing(cluster))
    for done in kafka.admin.delete_records([TopicPartition(topic, 1, kafka.ends(topic)[1][1] - 1)]).values():  # retention, of events that were served
        done.result(30)
    say("config apply:", *apply(cluster, config.replace("sources:", "  quality: {fields: {score: double}}\nsources:")))
    within(25, lambda: view(cluster)[0] == 503)
    status = steady(8, lambda: view(cluster))[0]
    return status != 200, "searches answered, since no event was lost", f"{status} {cluster.call('POST', '/v1/search', {'limit': 0})[1].strip()[:300]}"


main(show)
