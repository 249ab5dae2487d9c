#!/usr/bin/env python3
"""A bulk line of children wins a tie with a live block. CONTROL=1 leaves the trigger out."""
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
        send(put("a", "catalog", 1, title="t"), block(5, region="de"), query="?bulk=nightly")
        got = send(block(5, region="world")), served("a")
        return got == (["applied"], None), "the live block wins the tie, and the item is hidden", got


show(case)
