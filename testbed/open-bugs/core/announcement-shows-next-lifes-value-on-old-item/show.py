#!/usr/bin/env python3
"""An announcement makes the next item's waiting value show on the old item. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  notes: {fields: {note: keyword}, serve_stale: true}
"""


def case():
    with Cluster(CONFIG):
        send(in_life(1, put("a", "catalog", 1, title="old")), in_life(1, put("a", "notes", 1, note="old")), in_life(2, put("a", "notes", 1, note="OF THE NEXT ITEM")))
        if not CONTROL:
            send(in_life(2, {"id": "a", "group": "notes", "announce": 2}))
        got, want = served("a"), {"catalog": {"title": "old"}, "notes": "pending"}
        return got == want, want, got


show(case)
