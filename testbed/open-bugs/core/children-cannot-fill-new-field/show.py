#!/usr/bin/env python3
"""A field that is added to children cannot be filled at their present version. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  blocks: {%sfields: {region: keyword}, hide_when: {region: world}}
""" % ("" if CONTROL else "many: true, ")  # the control does the same with a plain group
def block(version, **fields): return put("a", "blocks", version, **fields) if CONTROL else children("a", "blocks", version, {"x": fields}, complete=True)


def case():
    with Cluster(CONFIG):
        send(put("a", "catalog", 1, title="t"), block(5, region="de"))
        configure(CONFIG.replace("{region: keyword}", "{region: keyword, reason: keyword}"))
        got = send(block(5, region="de", reason="court")), served("a")["blocks"]
        return got[0] == ["applied"] and "reason" in got[1], "applied, and the new field is served", got


show(case)
