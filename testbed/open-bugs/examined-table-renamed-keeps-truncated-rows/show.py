# Shows journal/bugs/examined-table-renamed-keeps-truncated-rows.md.
# Needs: confluent_kafka
"""A new table is filled beside the old one, which is truncated. It gets the old one's name, and is truncated too.
CONTROL=1: the old table is dropped without a truncation."""
from lib.debezium import *

GROUPS = "owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\nsources:\n"


def show():
    kafka = Kafka()
    kafka.topic("videos")
    c = Cluster(GROUPS + source("videos", kafka, "catalog"))
    kafka.send("videos", event("c", "videos", "a", revision=1, title="Old"), event("c", "videos_new", "a", revision=2, title="New"))
    until(60, lambda: "New" in str(c.item("a")), "the copy is served")
    if not CONTROL:
        kafka.send("videos", event("t", "videos"))
        if within(15, lambda: c.letters("videos")):
            c.cli("dead-letters", "discard", "videos", "--all")  # rightly: it is another table
    # DROP TABLE videos; ALTER TABLE videos_new RENAME TO videos
    kafka.send("videos", event("c", "videos", "c", revision=1, title="Later"))
    until(30, lambda: c.item("c"), "the later row is served")
    kafka.send("videos", event("t", "videos"))
    until(30, lambda: c.item("c") is None, "the truncation is read")
    reads_on = lambda: c.item("a") and c.sources()["videos"]["state"] != "paused"
    within(10, lambda: not reads_on())
    return reads_on(), "the row is withdrawn, or the source pauses", f"{c.total()} served, {len(c.letters('videos'))} letters"


main(show)
