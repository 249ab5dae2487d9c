#!/usr/bin/env python3
"""A field that is added to a group of children cannot be filled over HTTP. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

import lib
YAML = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  blocks: {many: %s, fields: {who: keyword%%s}
""" % str(not CONTROL).lower()


def line(**fields):
    return {"id": "a", "group": "blocks", "version": 4, **({"fields": fields} if CONTROL else {"children": {"k": fields}})}


def show():
    c = Cluster("c", YAML % "}")
    c.put([{"id": "a", "group": "catalog", "version": 1, "fields": {"title": "Rye"}}, line(who="ann")])
    c.must("config", "apply", lib.write_file("more.yaml", YAML % ", kind: keyword}, hide_when: {kind: [legal]}"))
    answer = c.write([line(who="ann", kind="legal")])[0]
    c.settle()
    return answer["outcome"] != "applied", "the row, sent again at its version with the new field, to apply and hide its item", \
        "%s (%s), and the item is %s" % (answer["outcome"], answer.get("reason"), "served" if c.item("a") else "hidden")


lib.main(show)
