#!/usr/bin/env python3
# Needs: confluent_kafka
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka, cluster, rows = announced_takedowns(3000)
    cluster.stop(0)
    new = [f"new-{i}" for i in range(50)]
    rows.update({id: {"version": 1, "fields": {"status": "removed"}} for id in new})
    kafka.send("moderation", *((id, {"id": id, "version": 1}) for id in new))
    if not CONTROL:
        expire(kafka, "moderation")
    cluster.start(0)
    if not CONTROL:
        until(60, lambda: cluster.letters("moderation") and view(cluster)[0] == 503, "the gap")
    until(120, lambda: view(cluster)[0] == 200 and cluster.sources().get("moderation", {}).get("state") in ("running", "paused"), "searches open again", 0.5)
    within(15, lambda: not view(cluster)[2])
    # The catalog's events of the same days are read only now, as behind a backlog of over 30 s.
    kafka.send("videos", *((id, {"id": id, "version": 1, "fields": {"title": "banned"}}) for id in new))
    sleep(15)
    status, total, stale = view(cluster, q="banned")
    need(status == 200, f"a search was answered {status}")
    return total > 0 and not stale, "none of the 50 taken-down items, or at least their source named", f"{total} served, stale_sources {stale}; {standing(cluster)}"


main(show)
