"""Shared by the show.py scripts: a Freshet cluster, and the exit codes.

Environment: FRESHET (the launcher of an unpacked testbed package), JAVA_HOME, PORT, TMPDIR.
The cluster starts at PORT+10.
"""
import json, os, shutil, signal, socket, subprocess, sys, tempfile, time, traceback
import urllib.error, urllib.parse, urllib.request

CONTROL = os.environ.get("CONTROL") == "1"


class Rig:
    def __init__(self):
        self.freshet = os.environ["FRESHET"]
        self.java = os.path.join(os.environ["JAVA_HOME"], "bin", "java")
        self.lib = os.path.join(os.path.dirname(os.path.dirname(os.path.realpath(self.freshet))), "lib")
        self.port = int(os.environ.get("PORT", "20000"))
        self.dir = tempfile.mkdtemp(prefix="freshet-show-")
        self.brokers = "127.0.0.1:%d" % self.port
        self.url = "http://127.0.0.1:%d" % (self.port + 10)
        self.broker = None
        self.started = False
        self.children = []

    # Freshet
    def file(self, name, content):
        path = os.path.join(self.dir, name)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(path, "wb") as f:
            f.write(content if isinstance(content, bytes) else content.encode())
        return path

    def cli(self, *args, timeout=200):
        p = subprocess.run([self.freshet, *args], capture_output=True, text=True, timeout=timeout,
                           env={**os.environ, "FRESHET_URL": self.url})
        return p.returncode, (p.stdout + p.stderr).strip()

    def start(self, config=None, nodes=1, heap="700m"):
        args = ["cluster", "start", "--dir", self.dir + "/cluster", "--jvm-option=-Xmx" + heap]
        if config:
            args += ["--port", str(self.port + 10), "--nodes", str(nodes),
                     "--config", self.file("freshet.yaml", config.replace("BROKERS", self.brokers))]
        self.started = True
        code, out = self.cli(*args)
        need(code == 0, "the cluster did not start: " + out)

    def stop(self):
        self.cli("cluster", "stop", "--dir", self.dir + "/cluster")

    def apply(self, config):
        code, out = self.cli("config", "apply", "--yes", self.file("next.yaml", config.replace("BROKERS", self.brokers)))
        need(code == 0, "config apply failed: " + out)

    def raw(self, method, path, body=None):
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            with urllib.request.urlopen(urllib.request.Request(self.url + path, data, method=method), timeout=40) as r:
                return r.status, r.read()
        except urllib.error.HTTPError as e:
            return e.code, e.read()

    def get(self, path):
        status, body = self.raw("GET", path)
        need(status in (200, 404), "GET %s: %s %s" % (path, status, body))
        return json.loads(body) if status == 200 else None

    def write(self, *lines):
        _, body = self.raw("POST", "/v1/changes", "\n".join(map(json.dumps, lines)).encode())
        return [json.loads(line) for line in body.splitlines()]

    def item(self, id):
        """The served groups, once all acknowledged writes are searchable; None for a 404."""
        self.get("/v1/cut?timeout_ms=20000&wait_for=" + self.get("/v1/fence")["fence"])
        found = self.get("/v1/items/" + urllib.parse.quote(id, safe=""))
        return found and found["groups"]

    def letters(self, source):
        return self.get("/v1/sources/%s/dead-letters?limit=1000" % source)["dead_letters"]

    def health(self):
        status = self.get("/v1/status")
        return "healthy" if status["healthy"] else "unhealthy %s" % status["problems"]

    def running(self, seconds=90):
        def all_running():
            sources = self.get("/v1/status")["sources"]
            return sources and all(s["state"] == "running" for s in sources)
        need(until(all_running, seconds), "the sources did not get to run")

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        if self.started:
            self.stop()
        if self.broker:
            self.broker.kill()
            self.broker.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.25)
    return result


def need(condition, problem):
    if not condition:
        raise RuntimeError(problem)


def run(scenario):
    """The scenario returns (is right, expected, got). Exit 0: right; 1: the bug shows; 2: no result."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = None
    try:
        rig = Rig()
        right, expected, got = scenario(rig)
        code, last = (0 if right else 1), "expected: %s; got: %s" % (expected, got)
    except Exception as e:
        traceback.print_exc()
        code, last = 2, "the script could not do its job: %s" % e
    finally:
        if rig:
            rig.close()
    print(last, flush=True)
    os._exit(code)
