# late-with-a-node-down

Status: fixed
Rank: 2

When a shard's search replicas suddenly become several times too slow, as on busy cores after a node's loss, changes that are acknowledged in the first seconds can take over 5 s.

## Who found it

The fault tests of 0.3.0, on busy cores: 6.3 s once in `kill-search --wide --seed 41`, 5.6 s in `ban-with-crash` and 6.1 s in `grow`.

## How it showed

The first of those runs now took 1.8 s at worst, and a script that killed one of three nodes on two busy cores 0.3 s. The other two were not run again. So
the causes of those misses are not known. A cold search node with a ninth of a core does show one: 12 of 45 probes were late, by up to 10.6 s, and
still after 25 s.

## The cause

A shard took live writes until it was 10,000 changes ahead of its cut, however slow its index was. Gets could also wait in the sockets:
[late-after-first-load](late-after-first-load.md).

## What was done

`LiveWindow` measures how much the index serves in 1.5 s. Past that backlog, and 1,000 changes, live writes enter the log only five times a second. After a
release that was 2 s late they are throttled, until one is prompt. In two runs of the same case nothing was late after the first 7 s, and no fewer
changes got through.

## The test

`OverloadTest.anIndexThatHasProvedSlowIsGivenNoMoreThanItCanServeInTime`, for a lasting overload. `testbed/open-bugs/late-with-a-node-down` shows the rest.

## The cost

While the cut stands still, as in a change of assembler, a busy shard's writes wait up to 0.25 s longer.

## What remains

The first slow generation took 6 to 7.5 s. What is acknowledged before it ends is late, and nothing has told the leader yet that it will be. Refusing at
once past the window would shorten that, but would also refuse the second of any two large requests to an idle cluster, so it was not built. Only
an acknowledgement that waits for the index would close the gap.

## What did not work

At first an overload needed one late release of 1,000 changes. An index that releases in small pieces never made one, so the backlog counts now.

## Why no early acknowledgement can close it

Take any write that is acknowledged before it is searchable. In a second run, all is the same up to that moment, and then the search replicas become too slow to index it in 5 s.
The leader has seen the same in both, so it acknowledges in both, and an acknowledgement cannot be taken back. No window or forecast escapes that. It can only make the late writes fewer.

So the one complete fix is to acknowledge a write only once it is in the cut. No write would be served sooner by it: the clock would only start later. And no write could be acknowledged
while a shard's search replicas, its assembler or the keepers are away, takedowns included. It was not built. The brief allows freshness to lag under overload.

## How it ended in 0.5.0

The delay remains, as a limit under sudden overload. It is no longer silent: replies say `lagging`, and `max_lag_ms` refuses them
([source-state](../source-state.md)). `StaleRepliesTest` and the fault checker's `Overdue` replace the case.
