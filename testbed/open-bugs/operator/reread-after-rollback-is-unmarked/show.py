#!/usr/bin/env python3
# Needs: confluent_kafka
"""After a field's rollback, replies lack old takedowns for about 4 s without a mark. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

import lib
def yaml(broker, has_state):
    return """owner: catalog
groups:
  catalog: {fields: {title: text}}
  moderation: {fields: {reviewer: keyword%s}
sources:
  moderation: {type: kafka, brokers: "%s", topic: moderation, group: moderation}
""" % (", state: keyword}, hide_when: {state: [down]}" if has_state else ", state: keyword}" if CONTROL else "}", broker)


def show():
    kafka = Kafka(PORT + 100)
    kafka.topic("moderation")
    c = Cluster("c", yaml(kafka.address, True))
    c.put([{"id": "a", "group": "catalog", "version": 1, "fields": {"title": "Rye"}}])
    c.await_sources()
    # The trigger: the change removes the field with its rule. The control removes only the rule.
    c.must("config", "apply", lib.write_file("mistake.yaml", yaml(kafka.address, False)), "--yes")
    c.await_sources()
    event = lambda id, state: (id, {"id": id, "version": 1, "fields": {"state": state, "reviewer": "ann"}})
    kafka.send("moderation", [event("v%d" % n, "ok") for n in range(300000)] + [event("a", "down")])
    until("the events", lambda: "moderation" in c.item("a"), 120)
    time.sleep(12)
    index = c.call("POST", "/v1/config/rollback")[1]["index"]
    until("the switch", lambda: c.get("/v1/config/change")["index"] == index, 120, 0.05)
    began, unmarked, marked = time.time(), [], 0
    while time.time() - began < 90:
        at = time.time() - began
        status, body = c.call("POST", "/v1/search", {"q": "rye", "max_lag_ms": 10000})
        if status == 200 and not body["hits"]:
            break
        if status == 200 and not body.get("stale_sources") and not body.get("lagging"):
            unmarked.append(at)
        else:
            marked += 1
        time.sleep(0.1)
    else:
        raise Unable("the takedown never came")
    return unmarked and unmarked[-1] > 0.5, "every reply after the switch that lacks a takedown of over 12 s ago to be marked", \
        "%d unmarked, the last %.1f s after the switch; %d marked; hidden after %.1f s" % (len(unmarked), max(unmarked, default=0), marked, at)


lib.main(show)
