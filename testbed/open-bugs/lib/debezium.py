"""Debezium's events for PostgreSQL, without schemas. The log position and the commit time rise with each."""
import itertools

from lib.known import *

POSITIONS = itertools.count(1_000_000, 100)


def event(op, table, id=None, **columns):
    position = next(POSITIONS)
    row = None if op == "t" else {"id": id, **columns}
    return None if op == "t" else json.dumps({"id": id}), {
        "op": op, "before": row if op == "d" else None, "after": None if op == "d" else row,
        "source": {"schema": "public", "table": table, "lsn": position, "ts_ms": position, "snapshot": "false"}}


def source(name, kafka, group):
    return (f'  {name}: {{type: kafka, brokers: "{kafka.address}", topic: {name}, group: {group},'
            " format: debezium, paths: {version: after.revision}}\n")
