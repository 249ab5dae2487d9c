#!/usr/bin/env python3
# Needs: confluent_kafka
"""On a full shard, a topic's takedown of a served item waits behind those of unknown ids. CONTROL=1 leaves the latter out."""
import itertools, os, random, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from confluent_kafka import Producer
from lib import *

SCORES = [f"score{n}" for n in range(240)]  # many columns fill the room with few rows
UNKNOWN = 200  # one by one, so that they take more batches than a connector has in flight
dice, numbers = random.Random(1), itertools.count()


def takedown(id):
    return {"id": id, "version": 1, "fields": {"state": "down"}}


def filler(cluster, state, scores):
    """A function that sends more verdicts of unknown ids, and says whether all were throttled for a lack of memory."""
    values = [{"state": state, **{score: round(dice.random(), 6) for score in dice.sample(SCORES, scores)}} for _ in range(5000)]

    def send():
        answers = cluster.put(*[{"id": f"f{next(numbers)}", "group": "moderation", "version": 1, "fields": fields} for fields in values])
        return all(answer["outcome"] == "throttled" for answer in answers) and "memory for items" in json.dumps(answers[0])
    return send


def body():
    kafka = Kafka().start()
    kafka.topic("verdicts")
    cluster = Cluster(heap="112m").start(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text}}}}
  moderation: {{fields: {{state: keyword, {", ".join(score + ": double" for score in SCORES)}}}, hide_when: {{state: [down]}}}}
sources:
  verdicts: {{type: kafka, brokers: "{kafka.address}", topic: verdicts, group: moderation}}
""")
    cluster.await_running()
    cluster.put(*[{"id": id, "group": "catalog", "version": 1, "fields": {"title": id}} for id in ("first", "second")])
    need(lambda: cluster.search(count=True).get("total") == 2, 60, "the items")

    # Wide rows fill it faster, but only takedowns get the last of the room.
    add_wide_rows, is_full = filler(cluster, "ok", 25), filler(cluster, "down", 7)
    until(lambda: add_wide_rows() or "memory for items" in str(cluster.health()), 80, gap=0)
    if not until(is_full, 60, gap=0):
        raise Broken("the shard did not fill")

    kafka.send("verdicts", ("first", takedown("first")))
    need(lambda: not cluster.item("first"), 20, "a takedown on the full shard")
    if not CONTROL:
        producer = Producer(kafka.settings())
        for n in range(UNKNOWN):
            producer.produce("verdicts", json.dumps(takedown(f"unknown{n}")))
            producer.flush(30)
            time.sleep(0.05)
    kafka.send("verdicts", ("second", takedown("second")))
    hidden = until(lambda: not cluster.item("second"), 20)
    print(cluster.health())
    if not is_full():
        raise Broken("the shard did not stay full")
    return hidden, "expected the item hidden within 20 s of its takedown; got it %s" % ("hidden" if hidden else "served")


main(body)
