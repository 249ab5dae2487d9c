# One way round a cut link

## The problem

Four mechanisms had grown, one for each bug: `Bypass` for assemblers, a `Detours` and a relay flag for writes, another `Detours` for searches, and the control group's `Detour`.
Each had its own probe and its own envelope, and only one paid for its search for a carrier.

## The design

`Rpc` does it, for the methods and signals that ask. A carrier passes an envelope on unread and keeps nothing, the handler sees the real sender, and a reply goes back as its request came.

**A race decides, and not a timeout.** A peer in doubt is pinged directly, and 80 ms later through a third node. A slow peer answers the first ping first, and a frozen one answers neither, so only a cut link gets a carrier.
A frozen peer costs two pings in 0.7 s, however many calls wait (`DetourTest`).

| Option | Why not |
|---|---|
| Carry everything, Raft too | Raft and the cut already do without one link. Not built |
| Fail the open calls when a way is found, and let callers retry | A failed heartbeat makes a node forget its leader. So a method says whether its open calls may be sent again. Writes are not, since their sender must know of the doubt |
| Use the ping as a search node's probe too | `HubTest` failed: a node that answers pings and loses searches was waited for until the deadline |
| Pay for a carrier's ping as for a retry | The searches that the cut link failed had spent that part of the budget. The slowest took 468 ms, where 250 are allowed. It is paid as a failover |

## The client

It was also checked that the Java client leaves a silent gateway when its next choice is silent too. With the first two of three silent, a read and a write were each answered after 0.42 s, and with the first 100 of 300 after 0.65 s.
Those are one run each of `RotationTest`, whose gateways are fakes. Nothing had to change.
