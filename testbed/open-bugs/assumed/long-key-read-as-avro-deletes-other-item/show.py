#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, registry = Kafka(), Registry()
    registry.add(1, VIDEO)
    registry.add(3 if CONTROL else 2, '"long"')  # the key schema of some other team's topic
    cluster = Cluster(CATALOG + "sources:\n" + plain(kafka, "videos", "catalog", f'paths: {{fields: .}}, schema_registry: {{url: "{registry.url}"}}'))
    bystander, deleted = 10_000, 44_080_129

    def key(id):
        """As Kafka's LongSerializer writes it."""
        return id.to_bytes(8, "big")
    kafka.send("videos", *((key(id), framed(1, avro(id, 1, "t"))) for id in (bystander, deleted)))
    until(60, lambda: view(cluster)[1] == 2, "both items")
    kafka.send("videos", (key(deleted), None))
    until(60, lambda: view(cluster)[1] == 1 or cluster.letters("videos"), "the tombstone is read")
    sleep(2)
    return (look(cluster, bystander)[0] != 200, f"item {bystander} untouched by the tombstone of {deleted}",
            f"{look(cluster, bystander)[0]} for {bystander} and {look(cluster, deleted)[0]} for {deleted}; {standing(cluster)}")


main(show)
