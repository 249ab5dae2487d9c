#!/usr/bin/env python3
# Needs: prometheus
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    roles = {0: "control,assembler,search,gateway", 1: "staging", 2: "staging", 3: "staging"}
    cluster = Cluster(CATALOG, nodes=4, seeds=1, roles=roles, heap="300m", flags=["--shards=1"])
    cluster.put(P("a", "catalog", 1, title="t"))
    cluster.healthy()
    prometheus = Prometheus(cluster)
    cluster.kill(*((1, 2) if CONTROL else (1, 2, 3)))  # the control leaves one of the three
    outcomes = []
    within(45, lambda: outcomes.append(cluster.send([P("a", "catalog", 2, title="u")])[0]["outcome"]) or "FreshetShardLeaderless" in prometheus.alerts())
    need(set(outcomes) == {"unavailable"}, f"the writes were {set(outcomes)}")
    return "page" not in prometheus.alerts().values(), "FreshetShardLeaderless pending", f"every write is unavailable, and the alerts are {prometheus.alerts()}"


main(show)
