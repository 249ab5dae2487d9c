# old-stamp-erases-only-copy

Status: fixed
Rank: 1

A node that was told that its disk is old erased the only copy of a shard.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With `--staging-copies 1`, the loss of 2 KiB of stamps at the log's end left no file with any of the 94 acknowledged items.

## The cause

Only the path for a gap in the log checked for an only copy, and it counted learners as copies. A peer's verdict skipped the check. Either path then
let the sweeper delete the log, and the first offer of a copy deleted the store.

## The fix

Both paths stop the node if it is the only voter of a group. In every other case the segments are first linked into `raft/set-aside/`, in the step
before the batch that gives the replicas up, which goes into a new segment. They stay until every group has a store again. A newcomer's old store
stays until its copy is installed.

## The test

`LastCopyTest.soleVoterThatIsToldItsDiskIsOldStopsAndKeepsItsLog`, `soleVoterWithALearnerKeepsItsDamagedLogToo` and
`condemnedLogAndStoreStayUntilACopyHasArrived`.

## The cost

Such a node does not start, even if the loss hit no data: it cannot know that, and serving would use sequences a second time. The log and the old
stores take room until the copies have arrived.
