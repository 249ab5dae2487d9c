#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, registry = Kafka(), Registry()
    kafka.topic("videos")
    registry.add(1, {"type": "record", "name": "Video", "fields": [{"name": "id", "type": "string"}, {"name": "version", "type": "long"}, {"name": "title", "type": "string"}]})
    cluster = Cluster(CATALOG + f'sources:\n  videos: {{type: kafka, brokers: "{kafka.address}", topic: videos, group: catalog, paths: {{fields: .}},'
                      f' schema_registry: {{url: "{registry.url}"}}}}\n')
    kafka.send("videos", ("a", framed(1, avro("a", 1, "a video"))))
    until(60, lambda: view(cluster) == (200, 1, []), "the first event")
    if CONTROL:
        registry.add(2, '"string"')
    kafka.send("videos", (framed(2, avro("a")), None))
    sleep(2)  # the registry's replica is this far behind
    registry.add(2, '"string"')
    within(25, lambda: look(cluster, "a")[0] == 404)
    return look(cluster, "a")[0] == 200, "the item deleted", f"{look(cluster, 'a')}, dead letters {[letter['reason'] for letter in cluster.letters('videos')]}"


main(show)
