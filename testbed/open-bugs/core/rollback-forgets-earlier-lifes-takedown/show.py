#!/usr/bin/env python3
"""A rollback does not bring back an earlier life's takedown. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

CONFIG = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  moderation: {fields: {state: keyword}, hide_when: {state: down}}
"""


def change(method, path, body):
    code, reply = call(0, method, path + "?reveal=true", body, 60)
    assert code == 200, reply
    until(90, lambda: "settled" in call(0, "GET", "/v1/config/change")[1], "the configuration is in force")


def case():
    with Cluster(CONFIG):
        send(in_life(1, put("a", "catalog", 1, title="pirated")), in_life(1, put("a", "moderation", 6, state="down")))
        again = lambda: send(in_life(2, put("a", "catalog", 1, title="pirated again")), in_life(2, put("a", "moderation", 1, state="ok")))
        CONTROL and again()
        change("PUT", "/v1/config", CONFIG.replace(", hide_when: {state: down}", ""))
        CONTROL or again()
        change("POST", "/v1/config/rollback", None)
        got = served("a")
        return got is None, "hidden, since no higher version has lifted the takedown", got


show(case)
