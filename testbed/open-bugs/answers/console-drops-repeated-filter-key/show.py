#!/usr/bin/env python3
# Needs: chromium
"""The console drops the first condition of a filter that names a field twice. CONTROL=1 names it once, with both bounds."""
import re, subprocess, sys
from pathlib import Path
from urllib.parse import urlencode
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import CONTROL, Cluster, Stuck, run

CONFIG = """
owner: catalog
groups:
  catalog: {fields: {price: long}}
"""
FILTER = '{"catalog.price": {"gte": 4, "lte": 6}}' if CONTROL else '{"catalog.price": {"gte": 4}, "catalog.price": {"lte": 6}}'


def main():
    with Cluster(CONFIG, heap="400m") as cluster:
        cluster.start().whole()
        cluster.write([{"id": f"i{n}", "group": "catalog", "version": 1, "fields": {"price": n}} for n in range(10)])
        code, _ = cluster.search('{"filter": %s}' % FILTER)
        page = subprocess.run(
            ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--disable-component-update",
             f"--user-data-dir={cluster.folder / 'browser'}", "--virtual-time-budget=1500", "--dump-dom",
             f"http://127.0.0.1:{cluster.base}/#search//{urlencode({'filter': FILTER})}"], capture_output=True, text=True, timeout=90, check=True).stdout
        hits = sorted(re.findall(r'href="#item/(\w+)', page))
        refusal = re.search(r'id="error"[^>]*>([^<]*)', page)[1]
        if not hits and "catalog.price" not in refusal:
            raise Stuck(f"the page has neither hits nor a refusal of the filter: {refusal}")
        return (hits not in ([], ["i4", "i5", "i6"]), "the prices from 4 to 6, or a refusal",
                f"the console shows {hits or refusal}, and the API answers {code}")


run(main)
