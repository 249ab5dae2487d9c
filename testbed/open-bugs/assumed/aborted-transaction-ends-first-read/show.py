#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    from confluent_kafka import IsolationLevel, TopicPartition
    from confluent_kafka.admin import OffsetSpec
    kafka, topic = Kafka("transaction.abort.timed.out.transaction.cleanup.interval.ms=1000\n"), "db.public.moderation"
    connect = Connect(kafka, mode="Distributed", more=f"group.id=connect\nexactly.once.source.support={'disabled' if CONTROL else 'enabled'}\n"
                      "producer.transaction.timeout.ms=15000\noffset.storage.partitions=1\nstatus.storage.partitions=1\n"
                      + "".join(f"{kind}.storage.topic=connect-{kind}\n{kind}.storage.replication.factor=1\n" for kind in ("config", "offset", "status")))
    pg = Postgres()
    kafka.topic("db.public.videos"), kafka.topic(topic)
    pg.sql("""create table videos(id int primary key, title text); insert into videos values (1, 'banned'), (2, 'fine');
              create table moderation(id int primary key, status text);
              insert into moderation select i, 'ok' from generate_series(2, 100000) i; insert into moderation values (1, 'removed')""")
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false")
                      + connect.source("moderation", topic, "moderation"))
    connect.add(pg, {"table.include.list": "public.videos,public.moderation"}, wait=False)

    def end(level):
        return next(iter(kafka.admin.list_offsets({TopicPartition(topic, 0): OffsetSpec.latest()}, isolation_level=level).values())).result(30).offset

    def uncommitted():
        return end(IsolationLevel.READ_UNCOMMITTED) - end(IsolationLevel.READ_COMMITTED)

    def is_held_amid_a_batch():
        connect.process.send_signal(signal.SIGSTOP)
        sleep(0.3)
        return CONTROL or uncommitted() > 4 or connect.process.send_signal(signal.SIGCONT)
    until(120, lambda: end(IsolationLevel.READ_COMMITTED) > 1000, "the snapshot is amid the takedowns")
    until(30, is_held_amid_a_batch, "an open transaction")
    connect.kill()
    until(60, lambda: uncommitted() == 0, "the broker aborts it")
    need(end(IsolationLevel.READ_COMMITTED) < 100000, "the snapshot was cut short")
    within(30, lambda: look(cluster, 1)[::2] == (200, []))
    status, groups, stale = look(cluster, 1)
    return (status == 200, "no item until the snapshot of the takedowns is whole",
            f"item 1: {status} {groups}, stale_sources {stale}, healthy {cluster.status().get('healthy')}")


main(show)
