#!/usr/bin/env python3
# Needs: confluent_kafka debezium postgres psycopg2
"""One crash of an exactly-once Connect turns a whole backlog of updates into dead letters that no replay mends. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

class ExactlyOnce(Connect):
    """A distributed Connect of one worker, with exactly-once sources."""

    def start(self):
        settings = self.dir / "worker.properties"
        if self.process is None:
            settings.write_text(settings.read_text() + "group.id=connect\nexactly.once.source.support=enabled\nscheduled.rebalance.max.delay.ms=0\n"
                                + "".join(f"{t}.storage.topic=connect-{t}\n" for t in ("config", "offset", "status")))
            for t in ("config", "offset", "status"):
                self.kafka.topic("connect-" + t, {"cleanup.policy": "compact"})
        self.spawn(java("-cp", os.environ["CONNECT_LIB"] + "/*", "org.apache.kafka.connect.cli.ConnectDistributed", "worker.properties"), self.env)


def show():
    kafka, T = Kafka(), "db.public.videos"
    connect, pg = ExactlyOnce(kafka), Postgres()
    kafka.topic(T, {"cleanup.policy": "compact"})  # its only segment stays active, so nothing is ever compacted
    pg.sql("create table videos(id int primary key, title text, description text); alter table videos alter description set storage external;"
           "insert into videos select i, 'old', repeat('long text ', 500) from generate_series(1, 10) i")
    connect.add(pg, {"exactly.once.support": "required", "transaction.boundary": "interval", "transaction.boundary.interval.ms": "5000"})
    c = Cluster("owner: catalog\ngroups:\n  catalog: {fields: {title: text, description: text}}\nsources:\n"
                + connect.source("videos", T, "catalog", "reuses_ids: false"))
    titled = lambda word: view(c, q=word)[1]
    pg.sql("update videos set title = 'old one' where id = 1")
    until(90, lambda: view(c) == (200, 10, []) and titled("one") == 1, lambda: f"the first load: {view(c)} {standing(c)}")
    c.stop(0)
    kafka.settings["isolation.level"] = "read_uncommitted"  # for this script's own looks
    before = kafka.count(T)
    pg.sql("update videos set title = 'edited' where id = 2")
    until(30, lambda: kafka.count(T) == before + 2, "a commit, which begins the next interval")
    before += 2
    pg.sql("update videos set title = 'edited' where id = 1")
    until(30, lambda: kafka.count(T) > before, "the event is in an open transaction")
    if CONTROL:
        until(30, lambda: kafka.count(T) > before + 1, "its commit")
    connect.kill()
    need(CONTROL or kafka.count(T) == before + 1, "the kill came before the commit")
    del kafka.settings["isolation.level"]
    streams = connect.streams()
    connect.start()
    connect.await_stream(streams)
    pg.sql("update videos set title = 'new'")
    until(90, lambda: sum(bool(e) and e["after"]["title"] == "new" for _, _, e in kafka.events(T)) == 10, "Debezium has sent all", 1)
    c.start(0)
    c.ready()
    within(20, lambda: titled("new") == 10)
    say(standing(c), [letter["reason"] for letter in c.letters("videos")][:1])
    say(c.cli("dead-letters", "replay", "videos"))
    sleep(6)
    return titled("new") != 10, "10 items with the new title", f"{titled('new')}, even after a replay; {standing(c)}; item 7 is {c.call('GET', '/v1/items/7')[1][:150]}"


main(show)
