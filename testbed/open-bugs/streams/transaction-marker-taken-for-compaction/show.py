#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    from confluent_kafka import Producer
    kafka = Kafka()
    kafka.topic("videos", {"cleanup.policy": "compact,delete", "delete.retention.ms": "40000"})  # its one segment is never compacted
    producer = Producer({**kafka.settings, "transactional.id": "app"})
    producer.init_transactions(60)

    def send(id):
        event = (id, {"id": id, "version": 1, "fields": {"title": "t"}})
        if CONTROL:
            return kafka.send("videos", event)
        producer.begin_transaction()
        kafka.send("videos", event, producer=producer)
        producer.commit_transaction(60)
    cluster = Cluster(CATALOG + f'sources:\n  videos: {{type: kafka, brokers: "{kafka.address}", topic: videos, group: catalog, reuses_ids: false}}\n')
    send("a")
    until(60, lambda: view(cluster) == (200, 1, []), "the first event")
    sleep(2)
    cluster.stop(0)
    sleep(20)
    send("b")
    cluster.start(0)
    until(90, lambda: view(cluster)[1] == 2 or cluster.letters("videos"), "the second event")
    sleep(5)
    within(20, lambda: view(cluster) == (200, 2, []))
    return view(cluster) != (200, 2, []), "both items and no mark, as nothing was compacted", f"{view(cluster)}; {standing(cluster)}"


main(show)
