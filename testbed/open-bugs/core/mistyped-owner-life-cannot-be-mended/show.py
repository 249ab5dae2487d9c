#!/usr/bin/env python3
"""After one mistyped life in the owner, every edit and the delete are dropped, whatever is corrected. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  quality: {fields: {score: long}}
  counts: {versions: staging, fields: {views: long}}
"""
RIGHT, WRONG = "2026-03-01T09:30:00Z", "2062-03-01T09:30:00Z"
correcting = lambda: f"?correct={fence()['fence']}&replaces=any"


def case():
    with Cluster(CONFIG):
        send(in_life(RIGHT, put("a", "catalog", 1, title="one")))
        send(in_life(RIGHT if CONTROL else WRONG, put("a", "catalog", 2, title="two")))
        send(in_life(RIGHT, put("a", "catalog", 2, title="mended")), query=correcting())
        send(put("a", "catalog", 2, title="mended"), query=correcting())  # and without a life, in case that is the way
        got = send(in_life(RIGHT, put("a", "catalog", 3, title="three")), in_life(RIGHT, {"id": "a", "delete": True, "version": 4})), served("a")
        return got == (["applied", "applied"], None), "after the correction the source's edit and delete apply", got


show(case)
