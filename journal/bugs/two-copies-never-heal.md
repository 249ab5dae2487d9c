# two-copies-never-heal

Status: fixed
Rank: 1

With two staging copies, one damaged byte on one disk stopped the shard for good, though the other copy was whole.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The damaged node gave up its replica, and the other could never be elected.

## The cause

Only a leader replaces a lost incarnation, and of two voters both are needed for an election.

## The fix

Two voters commit nothing without both, so either holds every acknowledged write. `LastVoter` asks the other node whether it has lost its replica.
After three such answers it logs that one's removal, leads alone, and adds the node again as any newcomer.

That is unsound where the other may have changed the members by itself. So it is not done while either node's map wants the other alone, or if the
other removed its replica in order. [two-copies-stuck-in-move](two-copies-stuck-in-move.md) has the rules for a move.

## The test

`LastCopyTest.groupOfTwoHealsFromEitherCopy`, with `oneOfTwoDoesNotGoOnWhileTheOtherIsOnlyAway` and `norWhileItKnowsALearnerThatMayHaveBeenPromoted`
for the limits.

## The cost

Until the new copy has caught up, writes are acknowledged by one disk.

## What did not work

At first it healed only if the lost replica had led. A surviving leader added the newcomer as a learner in its last second, could not commit that, and
then knew a learner. A leader now adds none without a majority that answers.
