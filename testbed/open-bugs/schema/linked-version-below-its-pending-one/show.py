#!/usr/bin/env python3
# Needs: psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)


def body():
    cluster = Cluster("""owner: catalog
groups:
  catalog: {fields: {title: text, creator_id: keyword}}
  creator: {link: catalog.creator_id, fields: {name: text}}
  tokens: {derive: {from: [catalog.title], builtin: tokens}, fields: {tokens: keyword}}
""")

    def write(**line):
        status, reply = cluster.http("/v1/changes", json.dumps(line))
        need(status == 200, reply)
        time.sleep(2)

    def versions():
        status, reply = cluster.http("/v1/items/a?include_hidden=true")
        say(reply)
        shown = {name: group.get("version", group.get("pending")) for name, group in reply.get("groups", {}).items()}
        return {name: version if isinstance(version, list) else [version] for name, version in shown.items()}

    fields = {"title": "Rye", "creator_id": "c"}
    write(id="c", group="creator", version=4, fields={"name": "Ada"})
    write(id="a", group="catalog", announce=7)
    before = versions()
    if not CONTROL:
        write(id="a", group="catalog", version=5, fields=fields)  # A late, older value.
    write(id="a", group="catalog", version=7, fields=fields)
    need(until(lambda: "pending" not in (cluster.item("a") or {0: "pending"}).values(), 15), "the item stays pending")
    after = versions()
    back = {name: (before[name], after[name]) for name in before if after[name] < before[name]}
    return not back, "no group is served below the version at which it was pending", back or "none is"


main(body)
