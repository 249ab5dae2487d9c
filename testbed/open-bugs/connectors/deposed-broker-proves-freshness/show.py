#!/usr/bin/env python3
# Needs: confluent_kafka
"""A broker that is cut off from its controller passes for proof of freshness, and a takedown is served unmarked. CONTROL=1 leaves the trigger out."""
import sys
sys.path.insert(0, sys.path[0] + "/..")
from lib import *

def show():
    T = "moderation"
    # Freshet reaches each broker through a proxy, on a listener of its own.
    links = {n: Proxy(PORT + 40 + n, PORT + 45 + n) for n in (1, 2, 3)}

    def listeners(n):
        inner = f"PLAINTEXT://127.0.0.1:{PORT + 90 if n == 1 else PORT + 60 + n}"
        return (f"listeners={inner},ZONE://127.0.0.1:{PORT + 45 + n}" + (f",CONTROLLER://127.0.0.1:{PORT + 91}" if n == 1 else "")
                + f"\nadvertised.listeners={inner},ZONE://127.0.0.1:{PORT + 40 + n}"
                + (f",CONTROLLER://localhost:{PORT + 91}" if n == 1 else "")
                + f"\ncontroller.quorum.voters=1@localhost:{PORT + 91}\n"
                "listener.security.protocol.map=PLAINTEXT:PLAINTEXT,ZONE:PLAINTEXT,CONTROLLER:PLAINTEXT\n")
    # Broker 2 alone reaches the controller through a proxy, as its hosts file gives the controller's name another address.
    to_controller = Proxy(PORT + 91, PORT + 91, "127.0.0.2")
    hosts = file("hosts", f"127.0.0.2 localhost\n127.0.0.1 {socket.gethostname()}\n")
    Broker.spawn = lambda self, command: Server.spawn(self, command, {"JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={hosts}"} if self.n == 2 else {})
    kafka = Brokers(listeners)
    kafka.topic(T, {"min.insync.replicas": "2"}, replicas=[[2, 3, 1]])
    brokers = json.dumps([f"127.0.0.1:{link.port}" for link in links.values()])
    c = Cluster(CATALOG + MODERATION + f"sources:\n  verdicts: {{type: kafka, brokers: {brokers}, topic: {T}, group: moderation}}\n")
    c.put(P("a", "catalog", 1, title="video"))
    kafka.send(T, E("a", 1, status="ok"))
    until(60, lambda: view(c) == (200, 1, []) and "moderation" in look(c, "a")[1], "the verdict is served")
    sleep(3)
    # Freshet's zone is cut off from the others. Broker 2 is in it, or in the control it is not.
    to_controller.cut = True
    links[1].cut = links[3].cut = os.environ.get("ONLY_CONTROLLER") != "1"
    links[2].cut = CONTROL
    until(60, lambda: kafka.state(T)[0] == 3, "broker 3 leads")
    kafka.send(T, E("a", 2, status="removed"), producer=kafka.fresh())
    began, wrong, fresh = now(), [], 0
    while (age := now() - began) < 70 and len(wrong) < 20:
        status, _, stale = look(c, "a")
        if status == 200 and age > 12 and not stale:
            wrong.append(round(age))
            fresh += view(c, max_lag_ms=5000)[:2] == (200, 1)
        sleep(1)
    say(standing(c), "; healthy:", c.status().get("healthy"))
    return wrong, "after 10 s, the taken-down item is hidden or its source is named", (
        f"it was served unmarked at these seconds after its takedown: {wrong}; {fresh} searches with max_lag_ms=5000 counted it" if wrong else "that")


main(show)
