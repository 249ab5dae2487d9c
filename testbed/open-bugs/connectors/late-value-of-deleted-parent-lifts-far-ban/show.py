#!/usr/bin/env python3
# Needs: confluent_kafka
"""A late event or an older export of a deleted creator serves the videos of a banned network. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    kafka = Kafka()
    kafka.topic("creators")
    c = Cluster(f"""owner: catalog
groups:
  catalog: {{fields: {{title: text, creator_id: keyword}}}}
  creator: {{link: catalog.creator_id, fields: {{name: text, state: keyword, network_id: keyword}}, hide_when: {{state: [banned]}}}}
  network: {{link: creator.network_id, fields: {{banned: boolean}}, hide_when: {{banned: true}}}}
sources:
  creators: {{type: kafka, brokers: "{kafka.address}", topic: creators, group: creator}}
""")
    ids = ["by-event", "by-import"]
    value = lambda id, version: E(id, version, name=f"Ada {version}", state="ok", network_id="n1")
    kafka.send("creators", *[value(id, 1) for id in ids])
    c.put(*[P(id, "catalog", 1, title="video", creator_id=id) for id in ids], P("n1", "network", 1, banned=False))
    c.await_sources()
    until(30, lambda: all(look(c, id)[1].get("network") == {"banned": False} for id in ids), "both show the network")
    c.put(P("n1", "network", 2, banned=True))

    def version_2():
        kafka.send("creators", value("by-event", 2))
        say(c.cli("import", file("creators.csv", "id,revision,name,state,network_id\nby-import,2,Ada 2,ok,n1\nother,1,Bo,ok,n2\n"),
                  "--group", "creator", "--version-column", "revision"))
        sleep(3)
    if CONTROL:
        version_2()
    kafka.send("creators", *[(id, {"id": id, "version": 3, "deleted": True}) for id in ids])
    sleep(4)
    need([look(c, id)[0] for id in ids] == [404, 404], "the network's ban outlasts the creators' deletes")
    if not CONTROL:
        version_2()
    sleep(6)
    served = {id: look(c, id) for id in ids if look(c, id)[0] == 200}
    say(standing(c))
    return served, "the videos of the banned network stay hidden", served or "that"


main(show)
