#!/usr/bin/env python3
# Needs: confluent_kafka
"""A tombstone with forwarded schema headers deletes nothing. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *


def show():
    kafka = Kafka()
    cluster = Cluster(CATALOG + "sources:\n" + plain(kafka, "videos", "catalog"))
    headers = {"trace": b"1"} if CONTROL else {"__key_schema_id": b"\1" + os.urandom(16), "__value_schema_id": b"\1" + os.urandom(16)}
    kafka.send("videos", ("a", {"version": 1, "fields": {"title": "t"}}), headers=headers)
    until(40, lambda: look(cluster, "a")[0] == 200, "the item")
    kafka.send("videos", ("a", None), headers=headers)
    until(40, lambda: look(cluster, "a")[0] == 404 or cluster.letters("videos"), "the tombstone is read")
    got = steady(7, lambda: look(cluster, "a"))
    return got[0] == 200, "the item deleted", f"{got} {[each['reason'] for each in cluster.letters('videos')]}"


main(show)
