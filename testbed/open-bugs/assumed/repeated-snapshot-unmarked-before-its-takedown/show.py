#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, connect, pg = stack("videos", "moderation")
    kafka.topic("moderation", partitions=2)
    pg.sql("""create table videos(id int primary key, title text); insert into videos select i, 't' from generate_series(1, 3) i;
              create table moderation(id int primary key, status text); insert into moderation values (1, 'ok'), (3, 'ok')""")
    connect.add(pg)

    def pass_on(some):
        """Debezium's own records go on to a topic of two partitions, by their ids, so that one partition can be late."""
        for key, value, headers in some:
            kafka.producer.produce("moderation", key=key, value=value, headers=headers, partition=1 - json.loads(key)["payload"]["id"] % 2)
        kafka.producer.flush(30)
    until(30, lambda: kafka.count("db.public.moderation") == 2, "the snapshot")
    pass_on(records(kafka, "db.public.moderation"))
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + connect.source("videos", "db.public.videos", "catalog", "reuses_ids: false", ask=False)
                      + connect.source("moderation", "moderation", "moderation", ask=False))
    until(90, lambda: view(cluster) == (200, 3, []) or not cluster.cli("sources", "resume", "moderation"), "the first load", 2)
    start_over(connect, pg, "insert into moderation values (2, 'removed'); update moderation set status = 'ok' where id = 3")
    until(30, lambda: kafka.count("db.public.moderation") == 5, "the second snapshot")
    first, takedown, last = records(kafka, "db.public.moderation")[2:]
    need(b"removed" in takedown[1], "the takedown is the middle row")
    pass_on([first, takedown, last] if CONTROL else [first, last])  # partition 1 is late
    sleep(15)
    status, groups, stale = steady(8, lambda: look(cluster, 2))
    return (status == 200 and "moderation" not in stale, "item 2 hidden, or its source named until the whole snapshot has arrived",
            f"{status} {groups}, stale_sources {stale}, healthy {cluster.status().get('healthy')}; {standing(cluster)}")


main(show)
