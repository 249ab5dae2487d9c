#!/usr/bin/env python3
# Needs: confluent_kafka
"""A JSON takedown with a forwarded key header hides another item. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *


def show():
    import uuid
    kafka, registry = Kafka(), Registry()
    number, text, value = (uuid.UUID(int=n) for n in (1, 2, 3))
    for guid, schema in ((number, "long"), (text, "string"), (value, VIDEO)):
        registry.paths[f"/schemas/guids/{guid}"] = {"schema": json.dumps(schema)}
    cluster = Cluster(CATALOG + MODERATION + "sources:\n" + plain(kafka, "takedowns", "moderation", f'schema_registry: {{url: "{registry.url}"}}'))
    upper = "F47AC10B-58CC-4372-A567-0E02B2C3D479"
    ids = ("8", "28", upper, "last")
    cluster.put(*(P(id, "catalog", 1, title="t") for id in ids))
    until(60, lambda: view(cluster)[1] == 4, "the items")
    for id, guid in (("8", number), (upper, text), ("last", text)):
        # A job has turned Avro into text keys and JSON, and passed its input's headers on.
        headers = {"trace": b"1"} if CONTROL else {"__key_schema_id": b"\1" + guid.bytes, "__value_schema_id": b"\1" + value.bytes}
        kafka.send("takedowns", (id, {"version": 1, "fields": {"status": "removed"}}), headers=headers)
    until(40, lambda: look(cluster, "last")[0] == 404 or cluster.letters("takedowns"), "the events are read")
    got = steady(3, lambda: {id: look(cluster, id)[0] for id in ids[:3]})
    return list(got.values()) != [404, 200, 404], "404, 200, 404", f"{got}; {standing(cluster)}"


main(show)
