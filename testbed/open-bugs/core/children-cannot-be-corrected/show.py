#!/usr/bin/env python3
"""A mistyped version of children cannot be corrected, and all later blocks are dropped. CONTROL=1 leaves the trigger out."""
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
        send(put("a", "catalog", 1, title="t"), block(202701070, region="de"))
        mended = send(block(20270107, region="de"), query=f"?correct={fence()['fence']}&replaces=202701070")
        got = mended, send(block(20270108, region="world")), served("a")
        return got == (["applied"], ["applied"], None), "the correction and the next day's block apply, and the item is hidden", got


show(case)
