#!/usr/bin/env python3
# Needs: confluent_kafka
"""A late expiry is lost if its item's delete and a newer event that leaves it out both overtake it. CONTROL=1 sends it before the delete."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *


def show():
    kafka = Kafka()
    kafka.topic("rights")
    cluster = Cluster(f"""owner: catalog
serve: {{until: rights.ends}}
groups:
  catalog: {{fields: {{title: text}}}}
  rights: {{fields: {{ends: timestamp, note: keyword}}}}
sources:
  rights: {{type: kafka, brokers: "{kafka.address}", topic: rights, group: rights}}
""")
    cluster.await_sources()

    def read(event):
        """Sends the event, and waits until one behind it is served."""
        marker = f"after-{event[1]['version']}"
        cluster.put(P(marker, "catalog", 1, title="Marker"))
        kafka.send("rights", event, E(marker, 1, ends=None, note="read"))
        until(60, lambda: "rights" in cluster.item(marker), "the event is read")
        sleep(1)

    expiry = E("a", 1, ends="2001-01-01T00:00:00Z")
    cluster.put(P("a", "catalog", 1, title="First"))
    read(E("a", 2, note="says nothing of the expiry"))
    if CONTROL:
        read(expiry)
    cluster.put({"id": "a", "delete": True, "version": 2})
    if not CONTROL:
        read(expiry)
    cluster.put({**P("a", "catalog", 3, title="Second"), "create": True})
    got = cluster.item("a")
    return got is not None, "the id's next item is hidden by the expiry", got or "404"


main(show)
