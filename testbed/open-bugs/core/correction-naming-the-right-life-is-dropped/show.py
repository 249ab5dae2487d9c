#!/usr/bin/env python3
"""The documented repair of a mistyped life is dropped if it names the right life. CONTROL=1 leaves the trigger out."""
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
        send(in_life(RIGHT, put("a", "catalog", 1, title="one")), in_life(WRONG, put("a", "quality", 1, score=1)),
             in_life(WRONG, {"id": "a", "group": "counts", "expect": None, "fields": {"views": 1}}))
        named = (lambda line: line) if CONTROL else (lambda line: in_life(RIGHT, line))  # the control names no life
        send(named(put("a", "quality", 1, score=1)), query=correcting())
        send(named({"id": "a", "group": "counts", "expect": 1, "fields": {"views": 1}}))
        got, want = served("a"), {"catalog": {"title": "one"}, "quality": {"score": 1}, "counts": {"views": 1}}
        return got == want, want, got


show(case)
