#!/usr/bin/env python3
# Needs: confluent_kafka
"""Deleting a creator whose ban is announced but not yet fetched serves her videos. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def service(answer):
    """A lookup service. answer(id) gives (status, JSON)."""
    from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
    from urllib.parse import unquote

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, reply = answer(unquote(self.path[1:]))
            body = json.dumps(reply).encode()
            self.send_response(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", PORT + 50), Handler).serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{PORT + 50}/{{id}}"


def show():
    kafka = Kafka()
    kafka.topic("creators")
    row = {"version": 1, "fields": {"state": "ok"}}
    down = threading.Event()
    url = service(lambda id: (503, {}) if down.is_set() else (200, row))
    c = Cluster(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text, creator_id: keyword}}}}
  creator: {{link: catalog.creator_id, fields: {{state: keyword}}, hide_when: {{state: [banned]}}, lookup: {{url: "{url}"}}}}
sources:
  creators: {{type: kafka, brokers: "{kafka.address}", topic: creators, group: creator, format: announcements}}
""")
    c.put(P("a", "catalog", 1, title="video", creator_id="c9"))
    kafka.send("creators", ("c9", {"id": "c9", "version": 1}))
    until(60, lambda: look(c, "a")[1].get("creator") == {"state": "ok"} and not look(c, "a")[2], "the creator is served")
    if not CONTROL:
        down.set()
    row.update(version=2, fields={"state": "banned"})
    kafka.send("creators", ("c9", {"id": "c9", "version": 2}))
    until(10, lambda: look(c, "a")[0] == 404, "the announced ban hides the video")
    sleep(2)
    kafka.send("creators", ("c9", {"id": "c9", "version": 3, "deleted": True}))
    sleep(1)
    down.clear()  # a replica that is ten seconds behind still has the ban
    sleep(10)
    row.clear()
    row.update(version=3, deleted=True)
    sleep(5)
    say(standing(c), "healthy:", c.status().get("healthy"))
    return look(c, "a")[0] == 200, "the banned and deleted creator's video stays hidden", look(c, "a")


main(show)
