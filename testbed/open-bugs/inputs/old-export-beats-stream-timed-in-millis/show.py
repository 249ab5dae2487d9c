#!/usr/bin/env python3
# Needs: confluent_kafka
"""A topic and an export both go by the column updated_at. CONTROL=1 has the schemas count it in microseconds."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from lib import *

HOUR, NINE = 3600, 1772355600  # 2026-03-01T09:00:00Z
UNIT, AVRO_TYPE, CONNECT_TYPE = (10 ** 6, "timestamp-micros", "MicroTimestamp") if CONTROL else (1000, "timestamp-millis", "Timestamp")


def envelope(op, title, hours):
    """Debezium's event for a row with a timestamp(3) column, as Kafka Connect writes it by default."""
    row = lambda name: {"type": "struct", "optional": True, "field": name, "fields": [
        {"type": "string", "field": "id"}, {"type": "string", "field": "title"},
        {"type": "int64", "name": "io.debezium.time." + CONNECT_TYPE, "version": 1, "field": "updated_at"}]}
    at = NINE + hours * HOUR
    return ('{"id":"a"}', {"schema": {"type": "struct", "fields": [row("before"), row("after")]}, "payload": {
        "op": op, "before": None, "after": {"id": "a", "title": title, "updated_at": at * UNIT}, "ts_ms": at * 1000,
        "source": {"connector": "postgresql", "db": "shop", "schema": "public", "table": "videos", "snapshot": "false",
                   "ts_ms": at * 1000, "lsn": 1000 + hours, "txId": 700 + hours}}})


def body():
    registry = Registry({"type": "record", "name": "Verdict", "fields": [
        {"name": "id", "type": "string"}, {"name": "state", "type": "string"},
        {"name": "updated_at", "type": {"type": "long", "logicalType": AVRO_TYPE}}]})
    verdict = lambda id, state, hours: (id, avro(1, id, state, (NINE + hours * HOUR) * UNIT))
    kafka = Kafka().start()
    kafka.topic("videos"), kafka.topic("verdicts")
    kafka.send("videos", envelope("c", "Title of 09:00", 0), envelope("u", "Title of 10:00", 1))
    kafka.send("verdicts", verdict("b", "ok", 0), verdict("c", "ok", 0), verdict("b", "down", 1))
    cluster = Cluster().start(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text}}}}
  moderation: {{fields: {{state: keyword}}, hide_when: {{state: [down]}}}}
sources:
  videos: {{type: kafka, brokers: "{kafka.address}", topic: videos, group: catalog, format: debezium, paths: {{version: after.updated_at}}}}
  verdicts: {{type: kafka, brokers: "{kafka.address}", topic: verdicts, group: moderation, schema_registry: {{url: "{registry.url}"}},
             paths: {{version: updated_at, fields: .}}}}
""")
    cluster.put(*[{"id": id, "group": "catalog", "version": 1, "fields": {"title": id}} for id in "bcz"])
    seen = lambda: {"a": cluster.field("a", "catalog", "title"), "served": [id for id in "bc" if cluster.item(id)]}
    need(lambda: seen() == {"a": "Title of 10:00", "served": ["c"]}, 60, "the events of 10:00")

    # Exports from 09:30, each row with its own updated_at.
    for group, rows in [("catalog", "id,title,updated_at\na,Title of 09:00,2026-03-01 09:00:00\n"),
                        ("moderation", "id,state,updated_at\nb,ok,2026-03-01 09:00:00\nc,ok,2026-03-01 09:00:00\n")]:
        print(cluster.cli("import", write(group + ".csv", rows), "--group", group, "--version-column", "updated_at"))
    print("after the imports:", seen())

    kafka.send("videos", envelope("u", "Title of 11:00", 2))
    kafka.send("verdicts", verdict("c", "down", 2), verdict("z", "last", 2))
    need(lambda: cluster.field("z", "moderation", "state"), 30, "the last event")
    expected = {"a": "Title of 11:00", "served": []}
    right = until(lambda: seen() == expected, 15)
    print(cluster.health(), "stale_sources:", cluster.search().get("stale_sources"))
    return right, "expected %s; got %s" % (expected, seen())


main(body)
