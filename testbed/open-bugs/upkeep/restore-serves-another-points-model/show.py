#!/usr/bin/env python3
# Needs: confluent_kafka
import json, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import lib
from lib import CONTROL, PORT, Cluster, Unable, say, until

import http.server, threading

YAML = """owner: catalog
groups:
  catalog: {fields: {title: text}}
  embedding:
    derive: {from: [catalog.title], model: %d, url: "http://127.0.0.1:%d/embed"}
    fields: {vector: {type: vector, dimensions: 3}}
"""


class Models(http.server.BaseHTTPRequestHandler):
    """A vector's first number is its model."""

    def log_message(self, *_):
        pass

    def do_POST(self):
        asked = json.loads(self.rfile.read(int(self.headers["content-length"])))
        body = json.dumps({"items": [{"id": i["id"], "fields": {"vector": [asked["model"], 1, 0]}} for i in asked["items"]]}).encode()
        self.send_response(200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


def model_served(cluster):
    return int(until("a vector", lambda: (cluster.item("v1") or {}).get("embedding", {}).get("fields"))["vector"][0])


def show():
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 900), Models).serve_forever, daemon=True).start()
    sources = ""
    if os.environ.get("SOURCE") == "1":
        kafka = lib.Kafka(PORT + 800)
        kafka.topic("videos")
        sources = 'sources:\n  videos: {type: kafka, brokers: "%s", topic: videos, group: catalog}\n' % kafka.address
    old, folder = Cluster("old", YAML % (1, PORT + 900) + sources), lib.WORK + "/backup"
    old.put([{"id": "v%d" % i, "group": "catalog", "version": 1, "fields": {"title": "rye"}} for i in range(20)])
    old.must("backup", folder)
    with open(folder + "/manifest.json") as f:
        first = next(value for key, value in json.load(f).items() if key.lower().replace("_", "") == "takenat")
    if not CONTROL:
        old.must("config", "apply", lib.write_file("two.yaml", YAML % (2, PORT + 900) + sources))
        until("the switch", lambda: old.cli("config", "switch")[0] == 0)
        if model_served(old) != 2:
            raise Unable("model 2 does not serve")
    old.must("backup", folder)
    old.destroy()

    new = Cluster("new", config=folder + "/groups.yaml", slot=1)
    code, out = new.cli("restore", folder, "--at", first)
    say(out)
    say(new.cli("config", "progress")[1])
    expected = "exit 0, and the vectors of model 1, which served at that point"
    if code:
        return True, expected, "exit %d: %s" % (code, out.splitlines()[-1])
    time.sleep(5)
    return model_served(new) != 1, expected, "exit 0, and the vectors of model %d; healthy: %s" % (model_served(new), new.status()["healthy"])


lib.main(show)
