# large-parent-wedges-shard

Status: fixed
Rank: 1

A parent of 17 KB with 512 new items stopped all writes to the shard, takedowns too, and the items never got their parent.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `link-entry-over-8mib`.

## How it showed

Every later write was `throttled`, also after a restart of all nodes. Now and then a node stopped.

## The cause

Each of up to 512 answers held a copy of the parent, so the entry passed 8 MiB. `propose` threw after the leader had noted that it was
proposing, and it never proposed again.

## The fix

A batch of answers ends at 1 MiB, small parents first, and parents are read 4 MiB at a time. `Admission` joins no entry past the limit and
refuses a batch that cannot fit. A proposal that is too large fails its future.

## The test

`LinkedGroupsTest.aLargeParentReachesItsItemsAFewAtATime`, `AdmissionTest.noEntryPassesTheLimitOfTheLog` and
`PacedApplyTest.anEntryOverTheLimitFailsAlone`.

## The cost

The items of a 20 KB parent are answered some 50 a round trip, where those of a small one are answered 512.
