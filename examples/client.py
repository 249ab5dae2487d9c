#!/usr/bin/env python3
"""Writes with safe resends, searches, and reads the feed, with Python's standard library alone.

Run it against `freshet demo`, or any cluster with Quillmarket's groups. For a cluster with
credentials, set FRESHET_URL, FRESHET_CA and FRESHET_API_KEY.
"""

import json
import os
import ssl
import time
import urllib.error
import urllib.request
import uuid

URL = os.environ.get("FRESHET_URL", "http://127.0.0.1:7400").split(",")[0]  # the first of several gateways
TLS = ssl.create_default_context(cafile=os.environ.get("FRESHET_CA"))
KEY = os.environ.get("FRESHET_API_KEY")


def call(path, body=None):
    """Gives the JSON values of the reply: one, or one for each line of a write."""
    headers = {"Authorization": f"Bearer {KEY}"} if KEY else {}
    request = urllib.request.Request(URL + path, body and body.encode(), headers)
    try:
        reply = urllib.request.urlopen(request, timeout=60, context=TLS)
    except urllib.error.HTTPError as refused:
        reply = refused  # a write's answers come with any status
    values = [json.loads(line) for line in reply]
    if "error" in values[0]:
        raise RuntimeError(values[0]["error"]["message"])
    return values


def write(changes):
    """Sends changes until each has a final outcome, and gives a token that covers them."""
    tokens = set()
    for _ in range(60):
        answers = call("/v1/changes", "\n".join(map(json.dumps, changes)))
        again = []
        for change, answer in zip(changes, answers):
            if answer["outcome"] in ("throttled", "unavailable"):
                again.append(change)
            elif answer["outcome"] in ("invalid", "conflict"):
                raise RuntimeError(f"{change['id']}: {answer['reason']}")
            else:
                tokens.add(answer["token"])
        if not again:
            return "_".join(tokens)
        changes = again
        time.sleep(1)
    raise RuntimeError("the cluster takes no writes")


def first_record(item, cursor):
    """Follows the feed from a cursor until it shows the item."""
    while True:
        page = call(f"/v1/feed/records?wait_ms=5000&cursor={cursor}")[0]
        for record in page["entries"]:
            if record["id"] == item:
                return record
        cursor = page["cursor"]


def main():
    item = f"example-{uuid.uuid4()}"
    before = call("/v1/fence")[0]["fence"]
    token = write([
        {"id": item, "group": "catalog", "version": 2, "fields": {"title": "Grissini by hand"}},
        {"id": item, "group": "catalog", "version": 1, "fields": {"title": "A late, older title"}},
    ])
    query = {"q": "grissini", "filter": {"id": item}, "wait_for": token}
    for hit in call("/v1/search", json.dumps(query))[0]["hits"]:
        print("search:", hit["groups"]["catalog"])
    print("feed:", first_record(item, before)["groups"]["catalog"])


if __name__ == "__main__":
    main()
