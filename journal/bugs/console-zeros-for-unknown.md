# console-zeros-for-unknown

Status: fixed
Rank: 2

With no shard answering, the console showed "0 items", "0 ms", "0 owed" and "0 dead letters" for figures that it did not know.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

With two nodes of three down, the overview read as if all data were lost.

## Cause

Sums over the shards that answered were printed as facts.

## Fix

When the status is `partial`, the console and `freshet status` print "at least N", or "unknown" for 0. Such samples are
left out of the chart, and sources that cannot be read are called unknown.

## Test

`MonitoringTest.figuresThatNoShardGivesAreUnknown`.

## Cost

Nothing.

## What remains, and what was tried

`/v1/status` keeps its numbers, beside `partial`, since programs rely on their being there.
