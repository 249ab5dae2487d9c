#!/usr/bin/env python3
"""A `database` login to another MariaDB server, which has logged more transactions, is taken for the table. CONTROL=1 names the right server."""
# Needs: confluent_kafka debezium mariadb
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *


def show():
    kafka = Kafka()
    connect, real, copy = Connect(kafka), MySql(maria=True), MySql(maria=True, n=1)
    kafka.topic("db.shop.videos")
    create = "create table videos(id int primary key, title text); create table pulse(n int primary key); insert into pulse values (0);"
    beat = "update pulse set n = n + 1;"
    real.sql(create + "insert into videos values (1, 'real'), (2, 'real')")
    copy.sql("create database shop", db="mysql")
    copy.sql(create + "insert into videos values (1, 'test'), (9, 'deleted long ago');" + beat * 1000)
    connect.add(real)
    login = f'database: {{url: "mysql://127.0.0.1:{(real if CONTROL else copy).port}/shop", user: root}}'
    cluster = Cluster(CATALOG + "sources:\n" + connect.source("videos", "db.shop.videos", "catalog").replace("unchecked: true", login))

    def is_unmarked():
        real.sql(beat)  # A change of any table shows that Debezium has passed a reading.
        return view(cluster)[::2] == (200, [])
    within(90, is_unmarked, 0.5)
    got = [look(cluster, id) for id in (1, 2, 9)]
    is_real = [each[0] for each in got] == [200, 200, 404]
    return not is_real and not got[0][2], "the items 1 and 2 and no item 9, or a mark", got


main(show)
