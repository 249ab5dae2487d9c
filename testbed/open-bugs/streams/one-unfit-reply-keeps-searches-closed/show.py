#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, cluster, rows = announced_takedowns(100)
    cluster.stop(0)
    rows["1"] = {"version": 1, "fields": {"status": "removed"}}
    rows["2"] = {"version": 1, "fields": {"status": "ok", "strikes": 3 if CONTROL else "n/a"}}
    kafka.send("moderation", *((id, {"id": id, "version": 1}) for id in "12"))
    expire(kafka, "moderation")
    cluster.start(0)
    until(60, lambda: cluster.letters("moderation") and view(cluster)[0] == 503, "the gap")
    within(130, lambda: view(cluster)[0] == 200, 0.5)
    return view(cluster)[0] != 200, "searches open again, with at most the one item hidden", f"{view(cluster)}; {standing(cluster)}"


main(show)
