#!/usr/bin/env python3
# Needs: confluent_kafka
"""Times inside an Avro union of several types. CONTROL=1 leaves null as the only other branch."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from lib import *


def body():
    record = lambda name, **fields: {"type": "record", "name": name, "fields": [{"name": k, "type": v} for k, v in fields.items()]}
    other = "null" if CONTROL else record("Renamed", title="string")
    event = lambda **fields: record("Event", id="string", version="long", fields=[record("Published", **fields), other])
    registry = Registry(event(title="string", starts={"type": "int", "logicalType": "time-millis"}),
                        event(title="string", at={"type": "long", "logicalType": "timestamp-micros"}),
                        event(title="string", at={"type": "int", "logicalType": "date"}),
                        event(title="string"))
    kafka = Kafka().start()
    kafka.topic("events")
    kafka.send("events", ("a", avro(1, "a", 1, 0, "A", 34200000)), ("b", avro(2, "b", 1, 0, "B", 1772357400000000)),
               ("c", avro(3, "c", 1, 0, "C", 20513)), ("z", avro(4, "z", 1, 0, "Last")))
    cluster = Cluster().start(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text, at: timestamp, starts: long}}}}
sources:
  events: {{type: kafka, brokers: "{kafka.address}", topic: events, group: catalog, schema_registry: {{url: "{registry.url}"}}}}
""")
    need(lambda: cluster.item("z"), 60, "the last event")
    cluster.settle()
    print("dead letters:", [letter.get("reason") for letter in cluster.letters("events")])
    got = [cluster.field("a", "catalog", "starts"), cluster.field("b", "catalog", "at"), cluster.field("c", "catalog", "at")]
    expected = [34200, "2026-03-01T09:30:00Z", "2026-03-01T00:00:00Z"]
    return got == expected, "expected %s; got %s" % (expected, got)


main(body)
