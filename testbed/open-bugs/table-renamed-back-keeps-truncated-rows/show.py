# Shows journal/bugs/table-renamed-back-keeps-truncated-rows.md.
# Needs: confluent_kafka
"""A row is inserted while its table has another name, and the table is truncated. CONTROL=1: the name stays."""
from lib.debezium import *

GROUPS = "owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\nsources:\n"


def show():
    kafka = Kafka()
    kafka.topic("videos")
    kafka.send("videos", event("c", "videos", "a", revision=1, title="First"),
               event("c", "videos" if CONTROL else "films", "b", revision=1, title="Second"))
    c = Cluster(GROUPS + source("videos", kafka, "catalog"))
    until(60, lambda: c.total() == 2, "the items are served")
    kafka.send("videos", event("t", "videos"))
    until(30, lambda: c.call("GET", "/v1/items/a")[0] == 404, "the truncation is read")
    silent = lambda: c.call("GET", "/v1/items/b")[0] == 200 and c.sources()["videos"]["state"] != "paused"
    within(10, lambda: not silent())
    return silent(), "the row is withdrawn, or the source asks", f"{c.total()} served; the source is {c.sources()['videos']['state']}"


main(show)
