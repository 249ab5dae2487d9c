#!/usr/bin/env python3
# Needs: confluent_kafka
"""An event moves an item to a banned parent, and has a field that does not fit. CONTROL=1 lets the field fit."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *


def show():
    kafka = Kafka()
    kafka.topic("credits")
    cluster = Cluster(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text}}}}
  credit: {{fields: {{creator: keyword, share: long}}}}
  creator: {{link: credit.creator, fields: {{state: keyword}}, hide_when: {{state: [banned]}}}}
sources:
  credits: {{type: kafka, brokers: "{kafka.address}", topic: credits, group: credit}}
""")
    cluster.await_sources()
    cluster.put(P("good", "creator", 1, state="ok"), P("bad", "creator", 1, state="banned"), P("a", "catalog", 1, title="Rye"))
    kafka.send("credits", E("a", 1, creator="good", share=1))
    until(60, lambda: "fields" in (cluster.item("a") or {}).get("creator", {}), "the item shows its first creator")

    kafka.send("credits", E("a", 2, creator="bad", share=1 if CONTROL else "half"))
    until(60, lambda: "fields" not in (cluster.item("a") or {}).get("credit", {}), "the event is read")
    within(10, lambda: cluster.item("a") is None)
    got = cluster.item("a")
    return got is not None, "the item is hidden", got or "404"


main(show)
