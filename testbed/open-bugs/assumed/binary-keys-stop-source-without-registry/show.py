#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, registry = Kafka(), Registry()
    registry.add(1, VIDEO)
    cluster = Cluster(CATALOG + "sources:\n" + plain(kafka, "videos", "catalog", f'paths: {{fields: .}}, schema_registry: {{url: "{registry.url}"}}'))
    key = b"7" if CONTROL else (7).to_bytes(8, "big")  # as Kafka's LongSerializer writes it
    kafka.send("videos", (key, framed(1, avro(7, 1, "old"))))
    until(60, lambda: view(cluster)[1] == 1, "the item")
    registry.stop()
    sleep(2)
    kafka.send("videos", (key, framed(1, avro(7, 2, "new"))))
    served = within(20, lambda: look(cluster, 7)[1] == {"catalog": {"title": "new"}})
    return not served, "the edit served, since its schema is known", f"{look(cluster, 7)}; {standing(cluster)}"


main(show)
