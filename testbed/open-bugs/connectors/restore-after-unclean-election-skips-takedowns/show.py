#!/usr/bin/env python3
# Needs: confluent_kafka
"""A restore skips takedowns that Kafka still has, if the partition lost its end after the backup. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka, T = Brokers(), "moderation"
    kafka.topic(T, UNCLEAN)
    config = CATALOG + MODERATION + f"sources:\n  verdicts: {{type: kafka, brokers: [{kafka.all}], topic: {T}, group: moderation}}\n"
    c = Cluster(config)
    ids = [f"v{i}" for i in range(20)]
    c.put(*[P(id, "catalog", 1, title="video") for id in ids])
    kafka.send(T, *[E(id, 1, status="ok") for id in ids])
    kafka.lose_follower(T)
    kafka.send(T, *[E(id, 2, status="fine") for id in ids[:10]])
    until(60, lambda: look(c, ids[9])[1].get("moderation") == {"status": "fine"}, "the events are served")
    sleep(8)
    code, text = c.cli("backup", WORK / "backup")
    need(code == 0, text)
    c.destroy()
    kafka.elect_clean(T) if CONTROL else kafka.elect_unclean(T)
    kafka.send(T, *[E(id, 3, status="removed") for id in ids[:15]], producer=kafka.fresh())
    say("the topic holds", sum(e["fields"]["status"] == "removed" for _, _, e in kafka.events(T)), "takedowns")
    d = Cluster((WORK / "backup/groups.yaml").read_text(), base=30)
    code, text = d.cli("restore", WORK / "backup", timeout=100)
    say(code, text)
    sleep(12)
    say(standing(d), "healthy:", d.status().get("healthy"))
    got = view(d)
    return got[0] == 200 and got[1] != 5, "5 items, or a gap that closes searches", f"(status, total, stale sources) {got}"


main(show)
