#!/usr/bin/env python3
"""A delete and a creation drop an announced embargo, and keep an announced takedown. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """
owner: catalog
serve: {from: rights.start, until: rights.end}
groups:
  catalog: {fields: {title: text}}
  rights: {fields: {start: timestamp, end: timestamp, note: keyword}}
  moderation: {fields: {state: keyword}, hide_when: {state: taken_down}}
  credits: {fields: {creator_id: keyword}}
  creator: {link: credits.creator_id, fields: {name: keyword, state: keyword}, hide_when: {state: banned}}
"""
FUTURE, PAST, TITLE = "2090-01-01T00:00:00Z", "2001-01-01T00:00:00Z", {"title": "film"}


def send(c, id, group=None, version=None, fields=None, query="", **more):
    line = {k: v for k, v in dict(id=id, group=group, version=version, fields=fields).items() if v is not None} | more
    answer = c.call("POST", "/v1/changes" + query, line)[1]
    c.settle()
    print(line, answer)
    return answer["outcome"]


def get(c, id, **how):
    code, reply = c.call("GET", "/v1/items/" + id, **how)
    if code not in (200, 404):
        raise Stuck(f"a get failed: {reply}")
    return reply["groups"] if code == 200 else None


def main():
    group = "moderation" if CONTROL else "rights"
    with Cluster(CONFIG) as c:
        c.start().whole()
        send(c, "a", "catalog", 1, TITLE)
        send(c, "a", group, 1, {})
        send(c, "a", group, announce=2)
        if get(c, "a"):
            raise Stuck("the announcement hid nothing")
        send(c, "a", version=2, delete=True)
        send(c, "a", "catalog", 3, TITLE, create=True)
        got = get(c, "a")
        return bool(got), "the item hidden until version 2 is known", got or "hidden"


run(main)
