# repeated-snapshot-unmarked-before-its-takedown

Status: fixed
Rank: 2

A repeated snapshot's gap ended while a takedown was on its way to another partition.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The wait for other partitions left this kind of gap out. A snapshot whose ends were read together had no gap at all.

## The fix

The gap opens before the snapshot is judged, and counts for that wait. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaReloadTest.repeatedSnapshotOfTakedownsClosesUntilEveryPartitionHasItsRows`.

## The cost

With a quiet partition, searches stay closed until Connect's next commit, or without `connect` until a yes.
