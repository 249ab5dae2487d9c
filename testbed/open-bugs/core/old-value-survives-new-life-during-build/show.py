#!/usr/bin/env python3
"""While `hide_when` is being added, a new life keeps the old item's value. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  review: {fields: {state: keyword, note: keyword}}
"""


def case():
    with Cluster(CONFIG):
        ids = [f"v{i}" for i in range(200)]
        write([in_life(1, l) for id in ids for l in (put(id, "catalog", 1, title="old"), put(id, "review", 1, state="ok", note="OLD"))])
        change = background(configure, CONFIG.replace("note: keyword}}", "note: keyword}, hide_when: {state: down}}"))
        CONTROL and change.join()
        for id in ids:
            write([in_life(2, put(id, "catalog", 1, title="new"))]), time.sleep(0.01)
        change.join()
        assert json.loads(call(0, "GET", "/v1/config/change")[1])["index"] > 0
        got = search({"q": "new", "filter": {"review.note": "OLD"}, "count": True, "wait_for": fence()["token"]})[1]["total"]
        return got == 0, "no new item has the old one's review", f"{got} of {len(ids)} have"


show(case)
