#!/usr/bin/env python3
"""A resent delete that names no life deletes the id's next item. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
"""


def case():
    with Cluster(CONFIG):
        send(in_life(1, put("a", "catalog", 7, title="old")))
        request = [{"id": "a", "delete": True, "version": 8}, in_life(2, put("a", "catalog", 1, title="new"))]
        send(*request)
        if not CONTROL:
            send(*request)  # as after a lost reply, or the Java client's hedge
        got = send(in_life(2, put("a", "catalog", 2, title="newer"))), served("a")
        return got == (["applied"], {"catalog": {"title": "newer"}}), "the new item is served", got


show(case)
