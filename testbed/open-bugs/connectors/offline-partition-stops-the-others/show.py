#!/usr/bin/env python3
# Needs: confluent_kafka
"""A connector that starts while one partition has no leader reads none of the others. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka, T = Brokers(), "moderation"
    kafka.topic(T, replicas=[[2], [3]])
    c = Cluster(CATALOG + MODERATION + f"sources:\n  verdicts: {{type: kafka, brokers: [{kafka.all}], topic: {T}, group: moderation}}\n")
    c.put(*[P(id, "catalog", 1, title="video") for id in "ab"])
    until(60, lambda: view(c) == (200, 2, []), "the source runs")
    kafka.broker[3].kill(signal.SIGTERM)
    kafka.send(T, E("a", 1, status="removed"), partition=0, producer=kafka.fresh())
    until(30, lambda: look(c, "a")[0] == 404, "a running reader goes on with the sound partition")
    if CONTROL:
        kafka.broker[3].start()
    c.stop(0)
    c.start(0)
    c.ready()
    kafka.send(T, E("b", 1, status="removed"), partition=0, producer=kafka.fresh())
    within(75, lambda: look(c, "b")[0] == 404)
    say(standing(c))
    return look(c, "b")[0] == 200, "the takedown in the sound partition hides b", f"b {look(c, 'b')}"


main(show)
