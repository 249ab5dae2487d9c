#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, registry, name = Kafka(), Registry(), "body" if CONTROL else "payload"
    kafka.topic("videos")
    registry.add(1, {"type": "record", "name": "Event", "fields": [{"name": "id", "type": "string"}, {"name": "version", "type": "long"}, {
        "name": name, "type": {"type": "record", "name": "Video", "fields": [{"name": "title", "type": "string"}]}}]})
    cluster = Cluster(CATALOG + f'sources:\n  videos: {{type: kafka, brokers: "{kafka.address}", topic: videos, group: catalog, paths: {{fields: {name}}},'
                      f' schema_registry: {{url: "{registry.url}"}}}}\n')
    kafka.send("videos", ("json", {"id": "json", "version": 1, name: {"title": "t"}}), ("avro", framed(1, avro("avro", 1, "t"))))
    until(60, lambda: look(cluster, "json")[0] == 200, "the same event in JSON")
    within(15, lambda: look(cluster, "avro")[0] == 200)
    return look(cluster, "avro")[0] != 200, "the Avro event read as its JSON is", f"{look(cluster, 'avro')[0]}, dead letters {[letter['reason'] for letter in cluster.letters('videos')]}"


main(show)
