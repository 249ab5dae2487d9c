#!/usr/bin/env python3
# Needs: libfaketime
"""With one node away and another's clock an hour slow, an item is served past its expiry. CONTROL=1 leaves the clocks right."""
import os, sys, time
from pathlib import Path
from unittest.mock import patch
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import CONTROL, Cluster, Stuck, run, until

CONFIG = """
owner: catalog
serve: {until: catalog.expires_at}
groups:
  catalog: {fields: {expires_at: timestamp}}
"""
SLOW_CLOCK = {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME": "-1h",
              "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
LIFE_SECONDS, GRACE_SECONDS = 10, 15


def main():
    with Cluster(CONFIG, nodes=3, flags=["--shards=1"], heap="400m") as cluster:
        with patch.dict(os.environ, {} if CONTROL else SLOW_CLOCK):
            cluster.start(2)
        cluster.start(0, 1).whole()
        expiry = time.time() + LIFE_SECONDS
        cluster.write([{"id": "offer", "group": "catalog", "version": 1, "fields": {"expires_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(expiry))}}])
        if cluster.ids({}) != ["offer"]:
            raise Stuck("the item was not served to begin with")
        cluster.kill(1)
        time.sleep(max(0, expiry + GRACE_SECONDS - time.time()))

        def answered():
            code, reply = cluster.search({})
            return code == 200 and reply
        reply = until(30, answered, "a search is answered")
        hits = [hit["id"] for hit in reply["hits"]]
        return bool(hits), f"no hit {GRACE_SECONDS} s after the expiry", f"hits {hits}, lagging {reply.get('lagging', False)}"


run(main)
