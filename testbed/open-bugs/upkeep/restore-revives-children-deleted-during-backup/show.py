#!/usr/bin/env python3
# Needs: confluent_kafka
import json, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import lib
from lib import CONTROL, PORT, Cluster, Unable, say, until

import threading

YAML = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  licences: {fields: {country: keyword}, required: true}
sources:
  videos: {type: kafka, brokers: "%(brokers)s", topic: videos, format: debezium, group: catalog}
  licences: {type: kafka, brokers: "%(brokers)s", topic: licences, format: debezium, group: licences, many: true, paths: {id: after.video_id}}
"""
VIDEOS = 20000
SHARDS, NODES = int(os.environ.get("SHARDS", "16")), int(os.environ.get("NODES", "1"))


def served(cluster):
    return cluster.search({"limit": 1, "count": True})


def show():
    s3 = lib.S3(PORT + 700) if os.environ.get("S3") == "1" else None
    folder = "s3://quill/backup" if s3 else lib.WORK + "/backup"
    kafka = lib.Kafka(PORT + 800)
    debezium = lib.Debezium(kafka)
    kafka.topic("videos")
    kafka.topic("licences")
    debezium.snapshot("videos", [{"id": "v%d" % i, "title": "rye"} for i in range(VIDEOS)], is_first=True)
    debezium.snapshot("licences", [{"id": i, "video_id": "v%d" % i, "country": "DE"} for i in range(VIDEOS)], is_last=True)
    old = Cluster("old", YAML % {"brokers": kafka.address}, nodes=NODES, flags=["--shards=%d" % SHARDS])
    until("the videos", lambda: served(old)["total"] == VIDEOS, 120)
    time.sleep(6)  # The connectors save their offsets.

    # Each video loses its only licence, 500 a second. The trigger: a backup runs meanwhile.
    left, has_ended = list(range(VIDEOS)), threading.Event()

    def end_licences():
        while left and not has_ended.wait(0.01):
            debezium.delete("licences", *[left.pop() for _ in range(5)])

    if CONTROL:
        say(old.must("backup", folder))
    deleter = threading.Thread(target=end_licences, daemon=True)
    deleter.start()
    time.sleep(3)
    if not CONTROL:
        say(old.must("backup", folder))
    has_ended.set()
    deleter.join()
    debezium.delete("licences", *left)
    until("the first cluster to hide every video", lambda: served(old)["total"] == 0, 120)
    old.destroy()

    groups = s3.raw("GET", "/quill/backup/groups.yaml")[1].decode() if s3 else open(folder + "/groups.yaml").read()
    new = Cluster("new", groups, slot=1)
    say(new.must("restore", folder))
    new.await_sources()
    until(None, lambda: served(new)["total"] == 0, 20)
    reply = served(new)
    say(json.dumps(reply["hits"]))
    return reply["total"] > 0, "no video to be served, since every licence is deleted in the topic", \
        "%d served; stale_sources: %s, healthy: %s" % (reply["total"], reply.get("stale_sources"), new.status()["healthy"])


lib.main(show)
