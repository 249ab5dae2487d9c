#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource
    kafka = Kafka()
    connect, pg, videos, moderation = Connect(kafka), Postgres(), "db.public.videos", "db.public.moderation"
    kafka.topic(videos)
    kafka.topic(moderation)

    def retain(millis):
        entry = ConfigEntry("retention.ms", str(millis), incremental_operation=AlterConfigOpType.SET)
        for done in kafka.admin.incremental_alter_configs([ConfigResource("topic", t, incremental_configs=[entry]) for t in (videos, moderation)]).values():
            done.result(30)
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'banned'), (2, 'fine');
              create table moderation(id int primary key, status text); insert into moderation values (1, 'removed'), (2, 'new')""")
    connect.add(pg)
    until(30, lambda: kafka.count(videos) == kafka.count(moderation) == 2, "the snapshot")
    if not CONTROL:  # a week passes
        retain(1000)
        until(60, lambda: kafka.ends(videos)[0] == kafka.ends(moderation)[0] == (2, 2), "retention", 0.5)
        retain(7 * 86400_000)
        sleep(1)
    pg.sql("update videos set title = title || ', edited'; update moderation set status = 'ok' where id = 2")
    until(30, lambda: kafka.count(moderation) == 3, "the edits")
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\n  moderation: {fields: {status: keyword}, hide_when: {status: [removed]}}\nsources:\n"
                      + connect.source("videos", videos, "catalog", "reuses_ids: false") + connect.source("moderation", moderation, "moderation"))
    checked = cli("sources", "check", cluster.config)[1]
    within(40, lambda: look(cluster, 2)[::2] == (200, []))
    status, groups, stale = steady(8, lambda: look(cluster, 1))
    return (status == 200 and not stale, "the taken-down item 1 hidden, or at least its source named",
            f"{status} {groups}, stale_sources {stale}, healthy {cluster.status().get('healthy')}; sources check: {checked.splitlines()[-1]}")


main(show)
