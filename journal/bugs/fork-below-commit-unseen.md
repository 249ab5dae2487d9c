# fork-below-commit-unseen

Status: fixed
Rank: 2

After a wrong `vouch`, a leader could count a follower of the other history towards its majority, and no check fired.

## Who found it

An independent tester, a model that wrote none of the code, by reading. It was then reproduced in the simulator.

## How it showed

The follower accepted every append from below its commit index, and answered with that index. It went on running.

## The cause

The check compared only the entries that an append named. A new leader's first append names one that both histories share.

## The fix

An append says where its leader's term begins. A follower that has committed an entry of an earlier term at or past that place stops. A vouched disk
also skips 10,000 terms, so that the two histories never share one.

## The test

`LastCopyTest.forkIsSeenAlsoWhereTheLeadersLogEndsBelowTheFollowersCommit`.

## The cost

A field in each append. A `vouch` causes an election in each of the node's groups.

## What did not work

The check alone missed the test's fork. The old disk had forgotten an election, so both histories had a term 2 that began at entry 3. Hence the
skipped terms.
