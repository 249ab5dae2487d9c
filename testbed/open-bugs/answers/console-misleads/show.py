#!/usr/bin/env python3
# Needs: chromedriver
"""Five things that the console gets wrong, in a real browser. The bug shows while any of them does.

CONTROL=1 leaves out each trigger: the quotes, the bare %, the id of dots, the small disk and the restart.
"""
import contextlib, json, subprocess, sys, urllib.request
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import CONTROL, Cluster, run, until

CONFIG = """
owner: catalog
groups:
  catalog: {fields: {title: text}}
"""
CHROMIUM = {"acceptInsecureCerts": True,  # the cluster's authority is its own
            "goog:chromeOptions": {"args": ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--disable-component-update"]}}


class Browser:
    def __init__(self, cluster):
        port = cluster.base + 80
        self.console, self.url = f"https://127.0.0.1:{cluster.base}/", f"http://127.0.0.1:{port}/session"
        self.driver = subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.PIPE, text=True)
        next(line for line in self.driver.stdout if "started successfully" in line)
        self.url += "/" + self.call("", {"capabilities": {"alwaysMatch": CHROMIUM}})["sessionId"]

    def close(self):
        self.call("", {}, "DELETE")
        self.driver.kill()

    def call(self, path, body, method="POST"):
        with urllib.request.urlopen(urllib.request.Request(self.url + path, json.dumps(body).encode(), method=method), timeout=60) as reply:
            return json.load(reply)["value"]

    def visit(self, page):
        self.call("/url", {"url": "about:blank"})
        self.call("/url", {"url": f"{self.console}#{page}"})

    def read(self, selector, what="textContent"):
        """Waits for a visible element. The error line that only says that a reply is slow does not count."""
        script = """return [...document.querySelectorAll(arguments[0])]
            .find(e => e.checkVisibility() && !e.textContent.includes('still waiting'))?.[arguments[1]]"""
        return until(40, lambda: self.call("/execute/sync", {"script": script, "args": [selector, what]}), selector)

    def sign_in(self, key):
        self.visit("search")
        self.call("/execute/sync", {"script": "sessionStorage.clear()", "args": []})
        self.visit("search")
        self.read("#sign-in")
        [box] = self.call("/element", {"using": "css selector", "value": "#key"}).values()
        self.call(f"/element/{box}/value", {"text": key + "\n"})
        return self.outcome()

    def outcome(self):
        return self.read("#error, main section")


def main():
    wrong = []
    with Cluster(CONFIG, flags=["--shards=1"], heap="400m", keys=True) as cluster, contextlib.ExitStack() as cleanups:
        if not CONTROL:
            disk = cluster.folder / "node0"
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=480m", "small", disk], check=True)
            cleanups.callback(subprocess.run, ["umount", "--lazy", disk])
        cluster.start().settle()
        odd_id = "a.b" if CONTROL else ".."
        cluster.write([{"id": id, "group": "catalog", "version": 1, "fields": {"title": "100% rye"}} for id in ("loaf", odd_id)])
        browser = cleanups.enter_context(contextlib.closing(Browser(cluster)))

        if "does not answer" in (text := browser.sign_in(cluster.admin if CONTROL else f"“{cluster.admin}”")):
            wrong.append("a key in curly quotes is blamed on the node")
        print(text)
        browser.sign_in(cluster.admin)

        browser.visit("search/100%25" if CONTROL else "search/100%")
        if "does not answer" in (text := browser.outcome()):
            wrong.append("% in the address is blamed on the node")
        print(text)

        browser.visit("item/" + odd_id)
        if "in staging" not in (text := browser.outcome()):
            wrong.append(f"the id {odd_id} is not explained")
        print(text, "| the API:", cluster.call("GET", "/v1/explain/" + odd_id)[0])

        until(30, lambda: any("disk" in problem for problem in cluster.status()["problems"]) != CONTROL, "the status knows the disk")
        browser.visit("overview")
        if (browser.read(".cells button", "className") == "good") != CONTROL:
            wrong.append("the node's colour contradicts the list of problems")
        print(cluster.status()["problems"])

        def arrival():
            browser.visit("item/loaf")
            return browser.read("main td:nth-child(5)").partition(", ")[2]
        before = arrival()
        if not CONTROL:
            cluster.kill(0)
            cluster.start().settle()
        if (after := arrival()) not in (before, ""):
            wrong.append(f"Arrived went from {before} to {after}")
    return bool(wrong), "nothing that misleads", "; ".join(wrong) or "that"


run(main)
