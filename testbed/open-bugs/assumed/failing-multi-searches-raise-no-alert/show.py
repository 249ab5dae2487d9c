#!/usr/bin/env python3
# Needs: prometheus
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    cluster = Cluster(CATALOG, nodes=2, seeds=1, roles={0: "control,staging,assembler,gateway", 1: "search"}, flags=["--shards=1", "--staging-copies=1", "--search-copies=1"])
    cluster.put(P("a", "catalog", 1, title="t"))
    prometheus = Prometheus(cluster)
    cluster.kill(1)
    path, body = ("/v1/search", {"timeout_ms": 200}) if CONTROL else ("/v1/searches", {"searches": [{}], "timeout_ms": 200})
    statuses = []
    within(45, lambda: statuses.append(cluster.call("POST", path, body)[0]) or "FreshetQueriesFailing" in prometheus.alerts())
    need(min(statuses) >= 500, f"the searches did not all fail: {set(statuses)}")
    return "page" not in prometheus.alerts().values(), "FreshetQueriesFailing pending", f"all {len(statuses)} of POST {path} failed, and the alerts are {prometheus.alerts()}"


main(show)
