#!/usr/bin/env python3
"""Pages of words with a vector repeat and miss hits, once the estimate by which the search skips vectors is too low for one.

By chance that is rare, so a few vectors are made for it: each lies near one axis of the index's fixed rotation.
A deep page finds such a neighbour, and the first page does not. CONTROL=1 has them lie near random directions.
"""
import random, sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import CONTROL, Cluster, run, until

CONFIG = """
owner: catalog
groups:
  catalog: {fields: {title: text, vector: vector}}
"""
ITEMS, ON_TOPIC, DIMENSIONS, SEARCHES, PAGE, DEPTH = 12000, 800, 512, 20, 100, 600
dice = random.Random(1)
TOPIC = dice.choices((-5, 5), k=DIMENSIONS)


def rotation_signs():
    """Those of the class Code, which draws them from java.util.Random."""
    state = 0x5EED ^ 0x5DEECE66D
    return [[1 if (state := (state * 0x5DEECE66D + 11) % 2 ** 48) >> 47 else -1 for _ in range(DIMENSIONS)] for _ in range(2)]


def axis(number):
    """The vector of length 1 that the rotation turns into this axis."""
    values = [i == number for i in range(DIMENSIONS)]
    for signs in reversed(rotation_signs()):
        values = [sign * sum(-value if bin(i & j).count("1") % 2 else value for j, value in enumerate(values) if value) for i, sign in enumerate(signs)]
    return [value / DIMENSIONS for value in values]


def noise():
    return dice.choices(range(-9, 10), k=DIMENSIONS)


def moved(vector, direction, distance):
    return [round(value + distance * step) for value, step in zip(vector, direction)]


def main():
    with Cluster(CONFIG, flags=["--shards=1"]) as cluster:
        cluster.start().whole()
        directions = [dice.sample(axis(n), DIMENSIONS) if CONTROL else axis(n) for n in range(SEARCHES)]
        vectors = [moved(noise(), TOPIC, 1.3 * n / ON_TOPIC) for n in range(ON_TOPIC)] + [moved(noise(), direction, 160) for direction in directions]
        vectors += [noise() for _ in range(ITEMS - len(vectors))]
        dice.shuffle(vectors)
        cluster.write([{"id": f"i{n}", "group": "catalog", "version": 1, "fields": {"title": f"word{n % 47}", "vector": values}} for n, values in enumerate(vectors)])
        until(60, lambda: not cluster.search({"q": "word7"})[1].get("provisional_scores"), "the scores are final")
        unfit = repeated = missed = 0
        for direction in directions:
            search = {"q": "word7", "fields": [], "vector": {"field": "catalog.vector", "values": moved(TOPIC, direction, 113)}}
            pages = [id for offset in range(0, DEPTH, PAGE) for id in cluster.ids({**search, "offset": offset, "limit": PAGE})]
            whole = cluster.ids({**search, "limit": DEPTH})
            unfit += pages != whole
            repeated += len(pages) - len(set(pages))
            missed += len(set(whole) - set(pages))
        return (unfit > 0, f"pages of {PAGE} that add up to one page of {DEPTH}",
                f"those of {unfit} of {SEARCHES} searches do not, with {repeated} hits repeated and {missed} missed")


run(main)
