#!/usr/bin/env python3
# Needs: confluent_kafka debezium
"""After the rollback of a removed derived group, a key's filter lets all forbidden items through. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

import lib
import ssl


class Secure(Cluster):
    """Nodes with credentials, each started by `freshet node`."""

    def __init__(self, name, config, secrets, slot=0, nodes=1, launcher=None, flags=()):
        self.dir, self.port, self.nodes, self.launcher = os.path.join(lib.WORK, name), PORT + 20 * slot, nodes, launcher or FRESHET
        self.url, self.config, self.processes, self.flags = "https://127.0.0.1:%d" % self.port, config, {}, flags
        os.mkdir(self.dir)
        _cleanups.append(self.destroy)
        self.use(secrets)
        self.up()

    def use(self, secrets):
        self.secrets = os.path.join(lib.WORK, secrets)
        cli("credentials", "--dir", self.secrets, "--host", "127.0.0.1", launcher=self.launcher)
        self.key = open(self.secrets + "/admin.key").read().strip()
        self.tls = ssl.create_default_context(cafile=self.secrets + "/ca.pem")

    def up(self, *some):
        for n in some or range(self.nodes):
            self.processes[n] = subprocess.Popen(
                [self.launcher, "node", "--data", "%s/node%d" % (self.dir, n), "--credentials", self.secrets + "/node", "--config", self.config,
                 "--http", "127.0.0.1:%d" % (self.port + n), "--address", "127.0.0.1:%d" % (self.port + 10 + n), *self.flags,
                 "--seeds", ",".join("127.0.0.1:%d" % (self.port + 10 + s) for s in range(self.nodes))],
                stdout=open("%s/node%d.log" % (self.dir, n), "a"), stderr=subprocess.STDOUT)
        for n in some or range(self.nodes):
            until("the node", lambda: self.raw("GET", "/health/ready", node=n)[0] == 200, 120)

    def destroy(self, *some):
        for n in some or list(self.processes):
            self.processes[n].kill()
            self.processes[n].wait()

    def cli(self, *args, **more):
        return super().cli(*args, "--ca", self.secrets + "/ca.pem", "--key-file", write_file("key", self.key), **more)

    def raw(self, method, path, body=None, node=0, timeout=60, key=None):
        c = http.client.HTTPSConnection("127.0.0.1", self.port + node, timeout=timeout, context=self.tls)
        try:
            c.request(method, path, body, {"Authorization": "Bearer " + (key or self.key)})
            r = c.getresponse()
            return r.status, r.read().decode()
        finally:
            c.close()

    def new_key(self, name, role, **more):
        status, body = self.call("POST", "/v1/keys", {"name": name, "roles": [role], **more})
        if status != 200:
            raise Unable("no key: %s" % body)
        return body["key"]


BASE = """owner: catalog
groups:
  catalog: {fields: {title: text}}
"""
LABELS = "  labels: {%sfields: {words: keyword}}\n" % ("" if CONTROL else "derive: {from: [catalog.title], builtin: tokens}, ")
ITEMS = int(os.environ.get("ITEMS", "200000"))


def show():
    c = Secure("c", lib.write_file("first.yaml", BASE + LABELS), "secrets")
    word = lambda n: "adult" if n % 2 else "cartoon"
    c.put([{"id": "v%d" % n, "group": "catalog", "version": 1, "fields": {"title": word(n)}} for n in range(ITEMS)])
    if CONTROL:  # The same values, in a group that is not derived.
        c.put([{"id": "v%d" % n, "group": "labels", "version": 1, "fields": {"words": [word(n)]}} for n in range(ITEMS)])
    kids = c.new_key("kids", "search", filter={"not": {"labels.words": "adult"}})
    ask = lambda q: c.call("POST", "/v1/search", {"q": q, "limit": 1, "count": True}, key=kids)
    until("the labels", lambda: ask("cartoon")[1].get("total") == ITEMS // 2, 120)
    say("at first:", ask("adult"))
    c.must("config", "apply", lib.write_file("mistake.yaml", BASE))
    say("without the group:", ask("adult"))
    say("rollback:", c.call("POST", "/v1/config/rollback"))
    began, leaks = time.time(), []
    while time.time() - began < 30:
        status, body = ask("adult")
        if status == 200 and body["total"]:
            leaks.append((time.time() - began, body))
        time.sleep(0.2)
    if leaks:
        say("first:", leaks[0])
    elif ask("cartoon")[1].get("total") != ITEMS // 2:
        raise Unable("the key does not work again")
    return leaks, "the key that excludes `adult` never to find such an item", \
        "%d replies with up to %d of them, until %.1f s after the rollback" % (len(leaks), max(b["total"] for _, b in leaks), leaks[-1][0]) if leaks else "none"


lib.main(show)
