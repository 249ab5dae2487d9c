#!/usr/bin/env python3
"""After any change of configuration, one life's approval serves a later item. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  moderation: {fields: {state: keyword, note: keyword}, hide_when: {state: down}, required: true}
"""


def case():
    with Cluster(CONFIG):
        if not CONTROL:  # any change, at any earlier time
            configure(CONFIG.replace("{title: text}", "{title: text, year: long}"))
        send(in_life(1, put("a", "catalog", 1, title="first")))
        send(in_life(2, put("a", "moderation", 1, state="approved", note="OF THE SECOND ITEM")))
        send(in_life(3, put("a", "catalog", 1, title="third, never reviewed")), in_life(2, put("a", "catalog", 1, title="second")))
        got = served("a")
        return got is None, "the third item has no moderation, and so is hidden", got


show(case)
