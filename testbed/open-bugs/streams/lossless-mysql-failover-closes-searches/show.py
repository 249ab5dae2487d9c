#!/usr/bin/env python3
# Needs: confluent_kafka debezium mysql
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lib import *


def show():
    kafka = Kafka()
    connect, topic, gtids = Connect(kafka), "db.shop.videos", ["--gtid-mode=ON", "--enforce-gtid-consistency=ON"]
    primary, replica = MySql("--server-id=1", *gtids), MySql("--server-id=2", *gtids, n=1)
    kafka.topic(topic)
    replica.sql(f"change replication source to source_host='127.0.0.1', source_port={primary.port}, source_user='root', source_auto_position=1,"
                " get_source_public_key=1; start replica", db="mysql")
    # The older server has had more log files.
    (replica if CONTROL else primary).sql("flush local binary logs; flush local binary logs", db="mysql")
    primary.sql("create table videos(id int primary key, title text); insert into videos values (1, 'a'), (2, 'b')")
    connect.add(primary)
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", topic, "catalog", "reuses_ids: false"))
    primary.sql("update videos set title = 'before' where id = 1; update videos set title = 'before' where id = 2")
    until(90, lambda: look(cluster, 2) == (200, {"catalog": {"title": "before"}}, []), "the first load")
    until(30, lambda: replica.sql("select title from videos where id = 2") == [("before",)], "the replica")
    connect.halt()
    primary.kill(signal.SIGTERM)
    replica.sql("stop replica")
    connect.connectors["db"]["database.port"] = str(replica.port)
    connect.submit("db")
    connect.resume()
    replica.sql("update videos set title = 'after' where id = 1")
    until(30, lambda: kafka.events(topic)[-1][2]["after"]["title"] == "after", "Debezium goes on from its GTIDs")
    say([(e["source"]["file"], e["source"]["gtid"], e["after"]) for _, _, e in kafka.events(topic)])
    sleep(5)
    within(45, lambda: look(cluster, 1) == (200, {"catalog": {"title": "after"}}, []))
    return view(cluster)[0] != 200, "searches answered, as no change was lost", f"{view(cluster)[0]} after 50 s; {standing(cluster)}" if view(cluster)[0] != 200 else look(cluster, 1)


main(show)
