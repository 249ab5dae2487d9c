# replay-runs-out-of-heap

Status: fixed
Rank: 1

After a crash, replaying a small log ran every node out of heap at each start, and so did catching up after an orderly stop.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `catch-up-runs-out-of-heap`.

## How it showed

500,000 acknowledged `add`s made a log of 9 MiB, whose replay needed 1.3 GB.

## The cause

The replay, a follower's catch-up and a new leader applied all their entries in one task, so no write-back could end between them.

## The fix

No entry is applied while the machine is full. The replay before Raft's start stops there, and the rest waits in `CommittedEntries`, which
reads ahead for eight entries at most. A leader serves once none is left, and can hand over before that.

## The test

`PacedApplyTest`.

## The cost

A leader that is elected with a long backlog serves later.
