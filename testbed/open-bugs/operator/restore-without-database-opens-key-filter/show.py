#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
"""After `restore --keys --open-early` without the database, a key's filter on a `citext` field lets forbidden items through. CONTROL=1 leaves the trigger out."""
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


def show():
    pg, folder = Postgres(PORT + 110), lib.WORK + "/backup"
    pg.sql("create extension citext; create role freshet login superuser; create table videos (id text primary key, rating citext);"
           "insert into videos values ('cartoon', 'Kids'), ('forbidden', 'Adult')")
    c = Secure("c", lib.write_file("c.yaml", """owner: catalog
groups: {catalog: {fields: {rating: keyword}}}
sources:
  shop: {type: postgres, url: "postgresql://127.0.0.1:%d/postgres", user: freshet, tables: [{table: videos, group: catalog}]}
""" % pg.port), "secrets")
    until("the rows", lambda: len(c.search({})["hits"]) == 2)
    kids = c.new_key("kids", "search", filter={"not": {"catalog.rating": "Adult"}})
    seen = lambda cluster: sorted(h["id"] for h in cluster.search({}, key=kids)["hits"])
    until("the key's filter", lambda: seen(c) == ["cartoon"])
    c.must("backup", folder)
    c.destroy()
    if not CONTROL:  # The trigger: the new cluster cannot read the database.
        pg.sql("alter role freshet nologin")
    new = Secure("new", folder + "/groups.yaml", "secrets", slot=1)
    new.must("restore", folder, "--keys", "--open-early")
    time.sleep(12)
    got, adult = seen(new), len(new.search({"filter": {"catalog.rating": "Adult"}})["hits"])
    return got != ["cartoon"] or adult != 1, "the key to see only the cartoon, and a filter on `Adult` to find 1 item", "%s, and %d" % (got, adult)


lib.main(show)
