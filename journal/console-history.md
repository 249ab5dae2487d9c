# An hour of history for the console

## The problem

A model that tried the console of 0.6.0 as an operator could not find why searches were slow. The page said "Healthy" with a p99 of 6 s, and beside a node that was paused for 350 ms of every 400.
It kept 60 s of freshness in the browser's tab, so a source that had stalled and recovered left no trace.

## How the figures travel

A packet costs a small machine about 290 µs, so the count of messages decided. The figures below are computed for 384 nodes and a period of 2 s. Only the last option was built.

| Option | Messages a second | Why not, or why |
|---|---|---|
| Each node keeps its own past, and the console asks all | 384 for each open console and period | A dead node takes the evidence with it |
| Each node sends to the three members of the control group | 576, and a connection from every node to each | Deputies exist to avoid those connections |
| The control group's log | A write and a snapshot's growth for each period | Figures that may be lost would compete with keys and checkpoints |
| Samples ride on heartbeats, and members copy frames from each other | 3 calls, among the members | Chosen |

The samples are a field of the request, not of the heartbeat in it. A leader of 0.6.0 takes any change of a heartbeat for news and plans again, but ignores the request's unknown fields.
Members copy from every other member, not only from the leader, since a node that has just started can lead at once.

A kept frame names only the eight slowest nodes and shards. `HistoryTest` holds one of 385 nodes under 1,000 bytes. A gateway's read is one call, and gives about 150 points at any range.
`/v1/status` still calls every node and shard, so the console asks for it only every (nodes + shards) / 50 seconds.

## What is measured

Searches cost nothing more. The sampler reads the timers that `/metrics` has anyway, which got 25 buckets for the routes that search.

**A paused node does not see its own slowness.** With one node of three paused for 350 ms of every 400, the cluster's measured median stayed at 4 ms, since a search waits in the socket before any timer starts.
So each node times a pulse of 100 ms on its loop, and reports how much of the time it was late. That read 75% there, and 0% on a calm node.

**In a flood every node looks slow for a moment.** The first version listed four such moments of 2 s beside the flood that caused them. A node is now named after 6 s, or at once if it was frozen.

## Why `healthy` in the API stays as it was

Scripts wait for `healthy` between the steps of a rolling restart. One costly search would stop them, and a script of 0.6.0 must go on working. So only the console's verdict considers searches.

## Trials

On three nodes with PostgreSQL and 37 searches a second, one run each:

| Fault | The console said |
|---|---|
| One node paused for 350 ms of every 400 | "A node is slow", with its address and 75% |
| 150 clients with heavy searches | "Searches are slow", and "A flood: 454 searches a second came, against the usual 36" |
| The database stopped for 30 s, and the console opened 35 s later | "Source scores was 30.2 s behind", with its node and "Connection refused" |
| Two nodes frozen for 17 s | A hole, and "at least" before each worst delay |

A model that wrote none of the code was then told only "search is slow" or "a source is behind", with the faults' order and victims hidden. It found all three causes from the page.
But its flood, from 20 to 511 searches a second, raised the median only from 5 to 30 ms, so the page said "Healthy" and listed nothing. A flood is now named by itself.
For a frozen database the page names the source and its node, but cannot tell a silent server from too many changes, and says so.

## What comes next

- The history has not run on a real fleet. The browser's test draws 384 made-up nodes, and the simulator carries 80 nodes' samples through deputies.
- It does not say which key sent a flood. The log of slow searches does.
- `freshet status` could print the console's findings. They would then have to move from `incidents.js` to the server.
