#!/usr/bin/env python3
# Needs: pyarrow
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    s3 = S3()
    cluster = Cluster(CATALOG)
    s3.put("videos/region=eu/old.parquet", parquet(id=["deleted", "kept"], title=["a", "b"]))
    s3.put("videos/region=eu/new.parquet", parquet(id=["kept"], title=["b"]))
    s3.put("videos/_delta_log/%020d.checkpoint.parquet" % 20000, parquet(add=[{"path": "region=eu/old.parquet"}]))
    s3.put("videos/_delta_log/%020d.json" % 20001, '{"remove":{"path":"region=eu/old.parquet"}}\n{"add":{"path":"region=eu/new.parquet"}}\n')
    if not CONTROL:  # in a bucket with versions, Delta's clean-up of its log leaves delete markers, and a page passes only so many
        s3.deleted, s3.scanned = {"videos/_delta_log/%020d.json" % n for n in range(20000)}, 10000
    code, text = cluster.cli("import", "s3://lake/videos/region=eu/", "--group", "catalog", "--version", 1)
    return cluster.item("deleted") is not None, "only the table's one present row", f"exit {code}: {text.splitlines()[0]} The deleted row: {look(cluster, 'deleted')}"


main(show)
