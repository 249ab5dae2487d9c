# keeper-restart-stops-all-queries

Status: fixed
Rank: 2

After two keepers had restarted together, one shard without a leader stopped every query.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A get on a healthy shard and a `partial` search gave 503 for as long as the other shard lacked its majority.

## The cause

With no majority that remembers the cut, the next epoch starts at staging's heads, and it waited for all of them.

## The fix

The epoch begins with the heads that can be read. The other shards' cuts are marked unknown: no replica has a view there and no token is covered, so
nothing can go back. Once such a shard has a leader, another epoch takes its head.

## The test

`CutTest.aShardWithoutALeaderCostsOnlyItsOwnCutWhenMostKeepersRestart`. It is written against the new reading of one head at a time, so only the
case's script was seen to fail before.

## The cost

`/v1/cut` fails while any shard's cut is unknown. Each recovery pauses queries for a few round trips.
