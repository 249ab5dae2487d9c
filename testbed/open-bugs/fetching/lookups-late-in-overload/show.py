#!/usr/bin/env python3
"""Under a lasting overload of long texts, acknowledged announcements are served late.

CONTROL=1: the long texts only trickle.
"""
import random
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import CONTROL, Cluster, Mock, P, Stuck, now, run, until

SENDERS, LINES = (1, 1) if CONTROL else (48, 10)
SIZE, ANNOUNCEMENTS = 60000, 40
dice = random.Random(1)
TEXT = " ".join(f"w{int(200000 ** dice.random()):x}" for _ in range(400000))


def text():
    at = dice.randrange(len(TEXT) - SIZE)
    return TEXT[at:at + SIZE]


def flood(c, sender, ended):
    version = 0
    while not ended.wait(0.5):
        version += 1
        c.call("POST", f"/v1/changes?source=texts{sender}",
               "\n".join(f'{{"id":"t{sender}-{n}","group":"catalog","version":{version},"fields":{{"body":"{text()}"}}}}' for n in range(LINES)), n=sender % 3)


def main():
    mock = Mock(lambda *_: (200, {"version": 1, "fields": {"words": text()}}))
    config = f"""owner: catalog
groups:
  catalog:
    fields: {{body: {{type: text, analyzer: english}}}}
  captions:
    fields: {{words: text}}
    lookup: {{url: "{mock.url}/captions/{{id}}", audit_per_second: 0}}
"""
    with Cluster(config, nodes=3, shards=3) as c:
        ids, ended, acked, lacked, served = [f"v{n}" for n in range(ANNOUNCEMENTS)], threading.Event(), {}, {}, set()
        c.settle(c.put(*[P(id, "catalog", 1, body="a clip") for id in ids]))
        for sender in range(SENDERS):
            threading.Thread(target=flood, args=(c, sender, ended), daemon=True).start()
        time.sleep(10)

        def all_served():
            if len(acked) < len(ids):
                id = ids[len(acked)]
                [answer] = c.write({"id": id, "group": "captions", "announce": 1}, query="source=captions")
                if "token" not in answer:
                    raise Stuck(f"an announcement was answered {answer}")
                acked[id] = now()
            for id in set(acked) - served:
                age, item = now() - acked[id], c.get("/v1/items/" + id)
                if item and "fields" in item["groups"].get("captions", {}):
                    served.add(id)
                elif item:  # Only an answered get that began this late proves a delay.
                    lacked[id] = age
            return len(served) == len(ids)

        until(45, all_served, pause=0.5)
        times = sorted(lacked.get(id, 0) for id in acked)
        ended.set()
        return (times[-1] < 5, f"{len(times)} acknowledged announcements served within 5 s",
                f"{sum(t >= 5 for t in times)} were late, median {times[len(times) // 2]:.1f} s, worst {times[-1]:.1f} s")


run(main)
