# restore-drops-letters-of-removed-source

Status: fixed
Rank: 2

A backup left out the dead letters of a source that had been removed, so after a restore nothing was left to replay or discard.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The letters outlast their source, and are there again when it is added back. After a restore they were gone.

## The cause

The backup asked for the letters of the configured sources only.

## The fix

It asks each shard which sources have letters there, and the control group for those that 0.1.0 left.

## The test

`RestoreTest.lettersOfARemovedSourceComeBack`.

## The cost

One small call to each shard for each source with letters, in each backup.
