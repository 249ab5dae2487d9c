# erasure-confirmed-before-dropped-index-is-gone

Status: fixed
Rank: 2

A node could confirm an erasure while the files of a search replica that it had just given up were still on its disk.

## Who found it, and how it showed

A model noted it by reading. The test below then showed it. It was not shown on real processes.

## The cause

`SearchReplicas.unclean` went by the replicas that the node has, and a dropped one's worker deletes its files later.

## The fix

It first waits for the workers that have such files to delete.

## The test

`CleaningTest.aReplicaThatWasDroppedCountsUntilItsFilesAreGone`.

## The cost

None. Files that the disk refuses to delete are still only logged, and tried again at the next start.
