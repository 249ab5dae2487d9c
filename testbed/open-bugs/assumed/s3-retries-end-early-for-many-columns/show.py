#!/usr/bin/env python3
# Needs: pyarrow
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    s3, began, names = S3(), [], [f"f{i}" for i in range(40)]
    cluster = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {" + ", ".join(name + ": json" for name in names[:1 if CONTROL else 40]) + "}}\n", heap="1g")
    columns = {"id": [str(i) for i in range(200)]}
    for name in names:  # a wide table, of which every second column is imported
        columns.update({name: ["x"] * 200, "other_" + name: [os.urandom(8000) for _ in range(200)]})
    s3.put("wide.parquet", parquet(**columns))

    def outage(request):
        """Ten seconds of errors, from the first read of a column."""
        if not began and "Range" in request.headers and 0 < int(request.headers["Range"][6:].split("-")[0]) < 60_000_000:
            began.append(now())
        return began and now() - began[0] < 10 and request.refuse(500, "InternalError")
    s3.before = outage
    code, text = cluster.cli("import", "s3://lake/wide.parquet", "--group", "catalog", "--version", 1)
    need(began, "no column was read: " + text)
    return code != 0, "the import outlasts 10 s of errors", f"exit {code}, with the last try {s3.seen[-1][0] - began[0]:.1f} s into them: {text.splitlines()[-1][:200]}"


main(show)
