#!/usr/bin/env python3
# Needs: confluent_kafka
"""With two hops, deleting any creator who has a network raises a false alarm of a standing ban. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka = Kafka()
    kafka.topic("creators")
    c = Cluster(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text, creator_id: keyword}}}}
  creator: {{link: catalog.creator_id, fields: {{state: keyword, network_id: keyword}}, hide_when: {{state: [banned]}}}}
  network: {{link: creator.network_id, fields: {{banned: boolean}}, hide_when: {{banned: true}}}}
sources:
  creators: {{type: kafka, brokers: "{kafka.address}", topic: creators, group: creator}}
""")
    kafka.send("creators", E("c9", 1, state="ok", network_id=None if CONTROL else "n1"))
    c.put(P("a", "catalog", 1, title="video", creator_id="c9"), P("n1", "network", 1, banned=False))
    c.healthy()
    kafka.send("creators", ("c9", {"id": "c9", "version": 2, "deleted": True}))
    until(30, lambda: look(c, "a")[1].get("creator") == {}, "the video is served without its creator")
    sleep(6)
    reasons = [letter["reason"] for letter in c.letters("creators")]
    return reasons, "no dead letter, since nothing is banned", f"{reasons}, healthy {c.status().get('healthy')}"


main(show)
