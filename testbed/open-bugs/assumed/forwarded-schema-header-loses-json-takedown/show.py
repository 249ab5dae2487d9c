#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka = Kafka()
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + plain(kafka, "takedowns", "moderation"))
    cluster.put(P("a", "catalog", 1, title="t"))
    # Kafka Streams passes an input record's headers on. These are from its Avro input, and its output is plain JSON.
    headers = {"trace": b"1"} if CONTROL else {"__key_schema_id": b"\1" + os.urandom(16), "__value_schema_id": b"\1" + os.urandom(16)}
    kafka.send("takedowns", ("a", {"id": "a", "version": 1, "fields": {"status": "removed"}}), headers=headers)
    until(60, lambda: look(cluster, "a")[0] == 404 or cluster.letters("takedowns"), "the event is read")
    got = steady(10, lambda: look(cluster, "a"))
    return got[0] == 200, "the item hidden, as by 0.4.0", f"{got} {[each['reason'] for each in cluster.letters('takedowns')]}"


main(show)
