# derivation-backlog-kills-node

Status: fixed
Rank: 1

After an outage of the derivation service, a backlog of long texts ran the node out of heap, again after a restart.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

A node of 512 MB died five times in 75 s with some 400 inputs of 900 KB owed.

## Cause

Claims, batches, recent debts and waiting answers were all bounded by their number alone.

## Fix

Claims take their inputs' bytes from an `InputRoom` that all shards share, a sixteenth of the heap in all. A page of
debts follows the inputs' size, a request ends at 4 MiB, `RecentDebts` reads and keeps a few MiB, and a resolver holds
at most 32 MiB of answers for staging.

## Test

`DerivationTest.backlogOfLongInputsGoesInSmallRequests`, and `InputRoomTest` for the bound on claims.

## Cost

Long inputs on a small heap are derived with fewer requests at once.
