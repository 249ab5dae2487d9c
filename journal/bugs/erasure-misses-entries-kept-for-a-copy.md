# erasure-misses-entries-kept-for-a-copy

Status: fixed
Rank: 3

An erasure was confirmed while two leaders still had the erased word in `raft/overflow`.

## Who found it

An independent tester, a model that wrote none of the code, with `faults --workload sight --fault crash-in-move`.

## The cause

A leader keeps log entries in that folder for a member that is copying its store, and for a while afterwards. Erasure waited only for `raft/log`.

## The fix

`Consensus.beginLogAnew` also waits until the folders that were in use at its start are deleted.

## The test

`BadDiskTest.aLogIsNotNewWhileEntriesThatWereKeptForACopyAreOnDisk`.

## What was set aside

Deleting the folder at once. The member would begin a copy of perhaps many gigabytes again.
