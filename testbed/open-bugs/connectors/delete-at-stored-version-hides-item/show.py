#!/usr/bin/env python3
# Needs: confluent_kafka
"""Outside the owner group, a delete that names the stored version is a dead letter, and hides a sound item. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka = Kafka()
    kafka.topic("moderation")
    c = Cluster(CATALOG + MODERATION + f'sources:\n  verdicts: {{type: kafka, brokers: "{kafka.address}", topic: moderation, group: moderation}}\n')
    c.put(P("a", "catalog", 1, title="video"))
    kafka.send("moderation", E("a", 5, status="ok"))
    until(60, lambda: look(c, "a")[1].get("moderation") == {"status": "ok"}, "the verdict is served")
    kafka.send("moderation", ("a", {"id": "a", "version": 6 if CONTROL else 5, "deleted": True}))
    sleep(12)
    got, reasons = look(c, "a"), [letter["reason"] for letter in c.letters("verdicts")]
    say("a replay:", c.cli("dead-letters", "replay", "verdicts"), sleep(3) or look(c, "a"))
    return got[0] != 200 or got[1]["moderation"] != {}, "the item is served with an empty group", f"{got}, dead letters {reasons}"


main(show)
