#!/usr/bin/env python3
# Needs: confluent_kafka debezium
"""`restore --keys` fails with "this is the last admin key" once the credentials have been replaced. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *
from lib import _cleanups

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
    c, folder = Secure("c", lib.write_file("c.yaml", "{owner: catalog, groups: {catalog: {fields: {title: text}}}}"), "first"), lib.WORK + "/backup"
    c.put([{"id": "a", "group": "catalog", "version": 1, "fields": {"title": "Rye"}}])
    c.key = c.new_key("ops", "admin")
    if not CONTROL:  # The trigger: the former credentials' first key was revoked.
        c.must("keys", "revoke", "admin")
    c.destroy()
    c.use("second")
    c.up()
    c.must("keys", "revoke", "ops")
    c.must("backup", folder)
    c.destroy()
    new = Secure("new", folder + "/groups.yaml", "second", slot=1)
    code, out = new.cli("restore", folder, "--keys")
    return code, "`restore --keys` to succeed", "exit %d: %s; the item is %s" % (code, out.splitlines()[-1], "served" if new.item("a") else "missing")


lib.main(show)
