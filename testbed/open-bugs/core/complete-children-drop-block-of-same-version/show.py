#!/usr/bin/env python3
"""A `complete` line drops a block of its own version, in one order only. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  blocks: {many: true, fields: {region: keyword}, hide_when: {region: world}}
"""


def case():
    with Cluster(CONFIG):
        lines = [children("a", "blocks", 5, {"x": {"region": "de"}}, complete=True), children("a", "blocks", 5, {"y": {"region": "world"}})]
        got = send(put("a", "catalog", 1, title="t"), *(lines[::-1] if CONTROL else lines)), served("a")
        return got[1] is None, "hidden, as in the other order", got


show(case)
