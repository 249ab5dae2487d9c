# erasure-breaks-long-backup

Status: fixed
Rank: 2

A backup failed if erasure had passed a shard that it then read for five more minutes.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. Every page got "a value has outlived its codebook".

## The cause

The former codebook was freed after a fixed time.

## The fix

It is freed only once every older snapshot has been closed, and `left` says that it waits for a reader.

## The test

`ShardBackupsTest`, in the simulator.

## The cost

None, since the purge waited for those snapshots anyway.
