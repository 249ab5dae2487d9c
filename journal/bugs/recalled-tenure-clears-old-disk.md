# recalled-tenure-clears-old-disk

Status: fixed
Rank: 2

A rebooted witness dropped its proof that a peer's disk was an old copy, if it first heard of that disk's start from a node that knew less.

## Found by

A review of [the failing witness](../failing-witness.md). No release has that code.

## How it showed

B was down while A and C wrote. All three rebooted, C with an old copy of its disk. B saw nothing wrong with it, and told A of its new tenure. A then confirmed the disk too, so C kept its replica and its vote.
No write was lost in that run, since C backed no log shorter than A's.

## Cause

To learn a higher tenure, the witness replaced its whole stamp of that disk, and with it the count that the copy was behind.

## Fix

If the witness's own stamp condemns the run that it is told of, it keeps the stamp and takes only the tenure.

## Test

`FailingWitnessTest.tenureThatAWitnessPassesOnDoesNotClearAnOldDisk`.
