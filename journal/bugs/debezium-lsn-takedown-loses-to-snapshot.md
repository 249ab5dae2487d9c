# debezium-lsn-takedown-loses-to-snapshot

Status: fixed
Rank: 2

With `source.lsn` as the version, a takedown whose transaction was open during Debezium's snapshot lost to it in silence.

## Who found it, and how it showed

It was a known limit of 0.3.0. An independent tester, a model that wrote none of the code, showed it on real processes.

## The cause

A change's own position is below the snapshot's, though its commit is above.

## The fix

A partition's bookmark has the position of its last snapshot row. A later change at or below that gets the version `[snapshot, lsn]`.

## The test

`EventsTest.changeThatStraddlesTheSnapshotWinsAlsoAfterARestart`.

## The cost

Such values have a version of two parts.
