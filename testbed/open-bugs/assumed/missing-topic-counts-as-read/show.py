#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka = Kafka("auto.create.topics.enable=false\n")
    kafka.topic("videos"), kafka.topic("moderation")
    kafka.send("videos", *((id, {"id": id, "version": 1, "fields": {"title": "t"}}) for id in "12"))
    kafka.send("moderation", ("1", {"id": "1", "version": 1, "fields": {"status": "removed"}}))
    cluster = Cluster(CATALOG + MODERATION + f'sources:\n  videos: {{type: kafka, brokers: "{kafka.address}", topic: videos, group: catalog}}\n'
                      f'  takedowns: {{type: kafka, brokers: "{kafka.address}", topic: {"moderation" if CONTROL else "moderations"}, group: moderation}}\n')
    within(40, lambda: look(cluster, 2)[0] == 200)
    status, groups, stale = steady(8, lambda: look(cluster, 1))
    return status == 200, "no item until the topic of takedowns has been read", f"item 1: {status} {groups}, stale_sources {stale}; {standing(cluster)}"


main(show)
