#!/usr/bin/env python3
# Needs: confluent_kafka
import json, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import lib
from lib import CONTROL, PORT, Cluster, Unable, say, until

YAML = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  tags: {fields: {tag: keyword}}
  blocks: {fields: {scope: keyword, country: keyword}, hide_when: {scope: [world]}}
sources:
  videos: {type: kafka, brokers: "%(brokers)s", topic: videos, format: debezium, group: catalog}
  tags: {type: kafka, brokers: "%(brokers)s", topic: tags, format: debezium, group: tags, many: true, paths: {id: after.video_id}}
  blocks: {type: kafka, brokers: "%(brokers)s", topic: blocks, format: debezium, group: blocks, many: true, paths: {id: after.video_id}}
"""
IDS = ["erased", "passed", "other"]
RIGHT = {"tags": {"tag": ["baking"]}, "blocks": {"scope": ["country"], "country": ["DE"]}}


def children(cluster, id):
    groups = cluster.item(id) or {}
    return {name: groups.get(name, {}).get("fields") for name in RIGHT}


def show():
    kafka = lib.Kafka(PORT + 800)
    debezium = lib.Debezium(kafka)
    for topic in ("videos", "tags", "blocks"):
        kafka.topic(topic)
    debezium.snapshot("videos", [{"id": id, "title": "rye"} for id in IDS], is_first=True)
    debezium.snapshot("blocks", [{"id": n, "video_id": id, "scope": "country", "country": "DE"} for n, id in enumerate(IDS)])
    debezium.snapshot("tags", [{"id": n, "video_id": id, "tag": "baking"} for n, id in enumerate(IDS)], is_last=True)
    cluster = Cluster("c", YAML % {"brokers": kafka.address})
    until("the children", lambda: all(children(cluster, id) == RIGHT for id in IDS))

    # The two videos are deleted. Their rows of tags and blocks stay in their tables.
    debezium.delete("videos", "erased", "passed")
    until("the deletes", lambda: cluster.item("passed") is None and cluster.item("erased") is None)
    if not CONTROL:
        cluster.must("erase", "erased")
        cluster.must("erase", "--all")  # What the cluster does by itself every 15 days.
    debezium.insert("videos", {"id": "erased", "title": "back"}, {"id": "passed", "title": "back"})
    until("the new items", lambda: cluster.item("passed") and cluster.item("erased"))
    until(None, lambda: all(children(cluster, id) == RIGHT for id in IDS), 20)

    reply = cluster.search({"filter": {"not": {"blocks.country": "DE"}}})
    say("a search for what is not blocked in DE:", [hit["id"] for hit in reply["hits"]], "stale_sources:", reply.get("stale_sources"),
        "healthy:", cluster.status()["healthy"])
    wrong = {id: children(cluster, id) for id in IDS if children(cluster, id) != RIGHT}
    return bool(wrong), "every video to have the children that its tables have", json.dumps(wrong) if wrong else "that"


lib.main(show)
