# two-copies-stuck-in-move

Status: fixed
Rank: 2

With two staging copies, a disk that was lost while a replica moved stopped the shard for good, though the other copy was whole.

## Who found it

A model that read the fix of [two-copies-never-heal](two-copies-never-heal.md).

## How it showed

In the simulator, a wipe at each of 120 moments of a move, for either node and either leader, left no leader in 57 of 480 runs. It was not run on real
processes.

## The cause

The survivor did not go on while it knew a learner, had an uncommitted change of members, or was the node that was to leave.

## The fix

The lost voter could commit without the survivor only together with a third node. So the survivor asks every third node of its last two memberships
where its log ends, and goes on if none is ahead. If one is, that one has been promoted, and the two elect as usual.

Random faults on groups of two, which no test had run, then found two more faults:

- **A fork, in one of some 800 seeds.** An old disk that no peer watched any more took its former partner for lost. That one had left in order, and was
  waiting as a newcomer to be added again. A disk now remembers the last membership of each replica that it gave up, and tells no asker with an older one
  that it is lost.
- **A leader that heard only a learner never stepped down,** with any number of copies. MicroRaft's check of its majority counts learners, though its
  commits and reads do not. `RaftDriver` now checks the voters itself.

## The test

In `LastCopyTest`: `groupOfTwoHealsFromALossAtAnyMomentOfAMove`, `norDoesAnOldDiskWhosePeerHasLeftTheGroupSince` and
`leaderThatHearsOnlyALearnerStepsDown`. `RandomFaultsTest.soTheyDoWithTwoCopies` runs 30 seeds.

## The cost

New fields in the log's state and in two messages.

## What remains

Of the last 600 seeds one (1003) did not heal, which was [late-verdict-condemns-new-replica](late-verdict-condemns-new-replica.md).
A survivor waits while a third node that it must
ask is away or wiped, or is a learner with a longer log.

## What did not work

Asking that the third node's disk be settled with all its witnesses. A learner that has rebooted waits for the survivor to lead, so each waited for the
other.
