#!/usr/bin/env python3
# Needs: libfaketime
"""One search gets two unmarked answers at one cut: by the clock of its gateway, and around a change of `weight`.

CONTROL=1 leaves the clocks right, and applies the same weight again.
"""
import os, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import CONTROL, Cluster, Stuck, run, until

CONFIG = """
owner: catalog
groups:
  catalog: {fields: {title: {type: text, weight: %s}, body: text, ends_at: timestamp}}
"""
SLOW_CLOCK = {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME": "-1h",
              "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
BY_TIME = {"filter": {"catalog.ends_at": {"gte": "now"}}, "sort": ["catalog.ends_at"]}
BY_WORDS = {"q": "bread"}


def item(id, title, body, minutes):
    ends_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 60 * minutes))
    return {"id": id, "group": "catalog", "version": 1, "fields": {"title": title, "body": body, "ends_at": ends_at}}


def ambiguous_cuts(answers):
    return sorted(cut for cut, count in Counter(cut for cut, _ in answers).items() if count > 1)


def main():
    with Cluster(CONFIG % 10, nodes=3, flags=["--shards=1"], heap="400m") as cluster:
        with patch.dict(os.environ, {} if CONTROL else SLOW_CLOCK):
            cluster.start(2)
        cluster.start(0, 1).whole()
        cluster.write([item("ended", "bread", "cake", -30), item("running", "cake", "bread", 30)])

        def answer(search, n):
            """The cut and the hits of the first reply that has no mark."""
            def unmarked():
                code, reply = cluster.search(search, n=n)
                return code == 200 and not reply.get("provisional_scores") and not reply.get("lagging") and reply
            reply = until(60, unmarked, "an unmarked reply")
            return reply["cut"], tuple(hit["id"] for hit in reply["hits"])

        answer(BY_WORDS, 0)
        by_time, by_words = {answer(BY_TIME, n) for n in (0, 2, 0)}, set()
        with ThreadPoolExecutor() as pool:
            for weight in (0.1, 10, 0.1):
                cluster.config.write_text(CONFIG % (10 if CONTROL else weight))
                applied = pool.submit(cluster.cli, "config", "apply", cluster.config)
                while not applied.done():
                    by_words |= set(pool.map(answer, [BY_WORDS] * 3, range(3)))
                code, text = applied.result()
                if code:
                    raise Stuck("config apply: " + text)
        return (bool(ambiguous_cuts(by_time) or ambiguous_cuts(by_words)), "the same hits in the same order at one cut",
                f"by `now`, {sorted(by_time)}; while the weight changes, two orders at the cuts {ambiguous_cuts(by_words)}")


run(main)
