#!/usr/bin/env python3
# Needs: confluent_kafka
"""A complete import ends the gap, though the item whose creation was lost stays deleted. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka = Kafka()
    kafka.topic("videos")
    c = Cluster(CATALOG + f'sources:\n  videos: {{type: kafka, brokers: "{kafka.address}", topic: videos, group: catalog}}\n')
    kafka.send("videos", E("a", 1, title="old"), E("b", 1, title="other"), ("a", {"id": "a", "version": 2, "deleted": True}))
    until(60, lambda: view(c) == (200, 1, []), "the delete is served")
    sleep(2)
    c.stop(0)
    id = "z" if CONTROL else "a"
    kafka.send("videos", (id, {"id": id, "version": 3, "create": True, "fields": {"title": "new"}}))
    expire(kafka, "videos")
    c.start(0)
    until(60, lambda: view(c)[0] == 503 and "no longer has" in standing(c), "the gap closes searches")
    fence = c.cli("fence")[1]
    sleep(2)
    export = file("videos.csv", f"id,revision,title\n{id},3,new\nb,1,other\n")
    code, text = c.cli("import", export, "--group", "catalog", "--version-column", "revision", "--complete", "--fence", fence)
    say(code, text)
    sleep(10)
    healthy = c.status().get("healthy")
    return (look(c, id)[0] == 404 and healthy and code == 0, "the new item is served, or a dead letter, a mark or the exit code asks about it",
            f"{look(c, id)}, exit code {code}, healthy {healthy}, {standing(c)}")


main(show)
