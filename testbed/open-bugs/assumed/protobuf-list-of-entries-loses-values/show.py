#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, registry, name = Kafka(), Registry(), "Credit" if CONTROL else "CreditEntry"
    registry.add(1, f'syntax = "proto3"; message Video {{ string id = 1; int64 version = 2; repeated {name} credits = 3; }}'
                    f' message {name} {{ string key = 1; string value = 2; }}', "PROTOBUF")
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {credits: json}}\nsources:\n"
                      + plain(kafka, "videos", "catalog", f'paths: {{fields: .}}, schema_registry: {{url: "{registry.url}"}}'))
    credits = b"".join(proto(3, proto(1, "actor") + proto(2, who)) for who in ("Ann", "Bob"))
    kafka.send("videos", ("a", framed(1, b"\0" + proto(1, "a") + proto(2, 1) + credits)))
    got = until(60, lambda: look(cluster, "a")[1], "the item")
    return "Ann" not in str(got), "both actors", f"{got}; {standing(cluster)}"


main(show)
