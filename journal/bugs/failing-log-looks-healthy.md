# failing-log-looks-healthy

Status: fixed
Rank: 1

A node whose every fsync failed counted as a sound voter: `status` was healthy, and the next orderly restart stopped all writes.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The node answered pings and took no entries. Its shards ran a copy short with no end.

## The cause

Only the log knew that it was failing.

## The fix

The node reports it among its problems. After `--replace-after` it says so in its heartbeat, counts as lost, and is given no copies until a write
succeeds.

## The test

`BadDiskTest.leaderWhoseDiskHangsOrFailsHandsOverAndSaysSo` and `HealingTest.aNodeWhoseDiskKeepsFailingIsNamedAndThenReplaced`.

## The cost

A new field in the cluster map.
