# upgrade-keeps-stale-split-copies

Status: fixed
Rank: 2

After the upgrade, copies that 0.2.0 had left in a split shard were served twice, and outlived a takedown.

## Who found it

The changelog admitted it. An independent tester, a model that wrote none of the code, showed it on release 0.3.0.

## How it showed

A search counted 197,149 hits for 150,942 items.

## The cause

A second child had copied rows above its range. Only a shard that had been a parent masked or dropped such rows.

## The fix

Searches mask by range in children too. A child's leader looks for rows above its range, disowns them in the log, and drops them as it would
after a split.

## The test

`SplitTest.childDropsTheRowsAboveItsRangeThatAnEarlierReleaseGaveIt`.

## The cost

A child's search replicas work out that mask once for each segment. Each new leader of a child writes back once and reads one key.
