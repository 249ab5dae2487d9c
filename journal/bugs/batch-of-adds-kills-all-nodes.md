# batch-of-adds-kills-all-nodes

Status: fixed
Rank: 1

One request of small `add` lines beside a 150 KB value ran every replica out of heap, again at each restart.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `small-writes-on-large-group-kill-all`.

## How it showed

The entry committed, and each replica died while applying it.

## The cause

Each change put its group's whole value into the log of changes, which can drop nothing within one entry. Every limit counted only the bytes
of the lines.

## The fix

The log of changes spills values past the shard's budget to a scratch file, and a write-back reads them one at a time, so any committed
entry can be applied. A new entry rewrites at most 8 MiB, and the gateway sends the rest again. See [the design](../work-in-bytes.md).

## The test

`LargeRewritesTest`, and `RoomTest.smallWritesThatRewriteALargeValueGoInManyEntriesAndWaitForTheCut`.

## The cost

A request that rewrites over some 130 MiB in one shard gets `throttled` for its remaining lines. A source whose writes rewrite large values
waits for the cut between entries.
