# write-key-fills-metadata

Status: fixed
Rank: 1

A write key could fill the control group's metadata, after which no admin could make a key or revoke the first one.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

About 140 reports of jobs with long tokens filled the 32 MiB, and the admin got 503.

## The cause

The limit on jobs applied only to reports with `start`, a token could name any number of shards, and keys shared their room with everything
else.

## The fix

Every new or grown job is followed by a count against 500 jobs and 8 MiB, after the key's group was checked. The group with most jobs loses
its oldest. A token may name only as many shards as there are. Writes under `keys/` carry a flag that gives them room of their own; old log
entries lack it, so they replay as before.

## The test

`SmallHeapTest.jobsAreBoundedInNumberAndSizeAndOneGroupPushesOutNoOther` and
`MetadataTest.aFullTableRefusesNewEntriesButNotUpdatesOrApiKeys`.

## The cost

One more field in the control group's log.
