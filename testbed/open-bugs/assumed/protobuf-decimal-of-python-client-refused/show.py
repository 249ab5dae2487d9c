#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, registry = Kafka(), Registry()
    # Confluent's Python client names this file so, and registers no reference for it. The control has Java's name.
    registry.add(1, f'syntax = "proto3"; import "confluent/{"type" if CONTROL else "types"}/decimal.proto";'
                    ' message Video { string id = 1; int64 version = 2; .confluent.type.Decimal price = 3; }', "PROTOBUF")
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {price: double}}\nsources:\n"
                      + plain(kafka, "videos", "catalog", f'paths: {{fields: .}}, schema_registry: {{url: "{registry.url}"}}'))
    kafka.send("videos", ("a", framed(1, b"\0" + proto(1, "a") + proto(2, 1) + proto(3, proto(1, b"\x04\xd2") + proto(3, 2)))))
    until(60, lambda: look(cluster, "a")[1] or cluster.letters("videos"), "the event is read")
    return look(cluster, "a")[1] != {"catalog": {"price": 12.34}}, "the price 12.34", f"{look(cluster, 'a')} {[each['reason'] for each in cluster.letters('videos')]}"


main(show)
