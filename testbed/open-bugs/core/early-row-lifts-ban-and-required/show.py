#!/usr/bin/env python3
"""An early row of an id's next item serves the banned or unlicensed old item. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  licence: {fields: {holder: keyword}, required: true}
  upload: {fields: {creator_id: keyword}}
  creator: {link: upload.creator_id, fields: {state: keyword}, hide_when: {state: banned}}
"""


def case():
    with Cluster(CONFIG):
        send(put("bad", "creator", 1, state="banned"), put("good", "creator", 1, state="ok"))
        send(*(in_life(1, l) for l in (put("banned", "catalog", 1, title="BANNED"), put("banned", "licence", 1, holder="x"), put("banned", "upload", 1, creator_id="bad"),
                                       put("unlicensed", "catalog", 1, title="UNLICENSED"))))
        assert not served("banned") and not served("unlicensed")
        if not CONTROL:  # rows of the ids' next items, ahead of their owners' rows
            send(in_life(2, put("banned", "upload", 1, creator_id="good")), in_life(2, put("unlicensed", "licence", 1, holder="y")))
        got = [served("banned"), served("unlicensed")]
        return got == [None, None], "both old items stay hidden", got


show(case)
