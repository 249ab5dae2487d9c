#!/usr/bin/env python3
# Needs: confluent_kafka
import json, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import lib
from lib import CONTROL, PORT, Cluster, Unable, say, until

YAML = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  comments: {fields: {text: text}}
sources:
  videos: {type: kafka, brokers: "%(brokers)s", topic: videos, format: debezium, group: catalog}
  comments: {type: kafka, brokers: "%(brokers)s", topic: comments, format: debezium, group: comments, many: true, paths: {id: after.video_id}}
"""
SECRET = b"qzsecret"


def show():
    kafka = lib.Kafka(PORT + 800)
    debezium = lib.Debezium(kafka)
    kafka.topic("videos")
    kafka.topic("comments")
    debezium.snapshot("videos", [{"id": "v%d" % i, "title": "rye"} for i in range(5)], is_first=True)
    debezium.snapshot("comments", [{"id": i, "video_id": "v%d" % (i % 5), "text": "qzsecret%d" % i if i % 5 == 1 else "fine"} for i in range(100)], is_last=True)
    # The trigger: there are several shards, so the children's own rows lie in others than their item's.
    cluster = Cluster("c", YAML % {"brokers": kafka.address}, flags=["--shards=%d" % (1 if CONTROL else 8)])
    until("the comments", lambda: len((cluster.item("v1") or {}).get("comments", {}).get("fields", {}).get("text", [])) == 20)
    cluster.stop()  # The rows reach the stores' tables, as they do with time.
    cluster.start()
    cluster.await_sources()
    if not lib.files_with(cluster.dir, SECRET):
        raise Unable("the values cannot be seen in the files")

    debezium.delete("comments", *range(1, 100, 5))
    until("the comments to go", lambda: not cluster.item("v1").get("comments", {}).get("fields"))
    debezium.delete("videos", "v1")
    until("the delete", lambda: cluster.get("/v1/staging/v1").get("deleted"))
    time.sleep(3)
    say(cluster.must("erase", "v1"))
    left = [name for name, _ in lib.files_with(cluster.dir, SECRET)]
    return bool(left), "no file with the deleted comments after `erase v1` has confirmed it", "%d files %s" % (len(left), left[:2])


lib.main(show)
