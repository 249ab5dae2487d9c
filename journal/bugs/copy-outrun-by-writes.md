# copy-outrun-by-writes

Status: fixed
Rank: 2

A copy of a store started again and again if the writes made meanwhile outgrew the entries that its leader kept.

## Who found it

The manual stated it as a limit. It was then reproduced in the simulator.

## How it showed

Under steady writes a wiped replica finished one copy after another, and never became a voter.

## The cause

A leader kept applied entries only on its heap, up to an eighth of it. A copy runs at 24 MiB/s, however large the store is.

## The fix

From the moment that a member begins a copy, entries that leave the leader's heap go to files, in `Overflow`. To that member the leader's log then
reaches back to the copied state. The files are not synced, are checked when read, and are deleted 30 s after their last use.

## The test

`BadDiskTest.copyEndsAlthoughTheWritesMadeMeanwhileOutgrowTheKeptEntries`.

## The cost

During a long copy the leader writes its entries twice, into up to half of its free space.

## What did not work

The first version stalled followers in `RandomFaultsTest`. It left out the first entry after a leader's restart, and a request that it dropped during
a read kept the library waiting for a reply for ever.
