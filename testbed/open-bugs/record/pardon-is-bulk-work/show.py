#!/usr/bin/env python3
"""A ban passes the fan-outs of busy parents, but its lifting shares their rounds. CONTROL=1: the other parents do not change."""
import itertools, sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *

ITEMS, OTHERS, ITEMS_OF_EACH, PATIENCE = 15000, 200, 300, 30
CONFIG = """owner: catalog
groups:
  catalog: {fields: {creator_id: keyword}}
  creator: {link: catalog.creator_id, fields: {followers: long, banned: boolean}, hide_when: {banned: true}}
"""


def served(creator): return search({"filter": {"catalog.creator_id": creator}, "limit": 0, "count": True})[1].get("total")


def count_followers(creators):
    for version in itertools.count(2):
        write([put(creator, "creator", version, followers=version, banned=False) for creator in creators], "?source=followers")
        time.sleep(1)


def seconds_to_serve(version, banned):
    write([put("ada", "creator", version, followers=0, banned=banned)])
    acked = now()
    while (total := served("ada")) != (0 if banned else ITEMS) and now() - acked < PATIENCE:
        time.sleep(0.1)
    return now() - acked, total


def case():
    with Cluster(CONFIG, 1, ["--shards=1"]):
        others = [f"c{n}" for n in range(OTHERS)]
        write([put(creator, "creator", 1, followers=0, banned=False) for creator in ["ada", *others]])
        videos = [put(f"v{n}", "catalog", 1, creator_id=creator) for n, creator in enumerate(["ada"] * ITEMS + others * ITEMS_OF_EACH)]
        for lo in range(0, len(videos), 5000):
            write(videos[lo:lo + 5000], "?bulk=load")
        until(90, lambda: served(["ada", *others]) == len(videos), "the load is served")
        if not CONTROL:
            background(count_followers, others)
        time.sleep(3)
        busy, (ban, _) = Busy(), seconds_to_serve(2, True)
        if ban > 5:
            raise TimeoutError(f"the ban itself took {ban:.1f} s, with cores {busy} busy")
        pardon, total = seconds_to_serve(3, False)
        return (pardon <= 5, f"a ban of {ITEMS} videos lifted within 5 s",
                f"{total} served after {pardon:.1f} s, where the ban took {ban:.1f} s; cores {busy} busy")


show(case)
