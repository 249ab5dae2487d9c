# source-unmarked-before-its-backlog-is-served

Status: fixed
Rank: 2

Just after a source had caught up, a reply without any mark could lack a change of any age.

## Who found it

`freshet faults --fault kill-all-in-split --seed 41` found it on `12c682a6`, on a crowded machine.

## How it showed

The check broke 13 times. One get without marks lacked a row that PostgreSQL had committed 16 s earlier, and the promise is 10 s.

## The cause

A source's mark ended when staging had its changes, and a shard's mark counts from the acknowledgement. The two delays add up to 10 s only
while the source keeps up. A backlog is acknowledged late, so for as long as the cut needed to take it in, neither mark was set.

## The fix

Each node notes when it heard each proof of a source (`ServedSources`). The cut has those changes once every shard is current as of that moment.
A source is also named while the newest such proof is over 10 s old, or twice `max_lag_ms`, unless the reply names a shard anyway.

Holding each proof back at the connector's node would have been simpler. But it would have added two heartbeats to every source's lag.

## The test

`ServedSourcesTest.sourceThatCatchesUpIsNamedUntilTheCutHasItsBacklog`.

## The cost

After a source's long outage, and after a node's start, replies name the source for a second or two longer.
