# cut-off-node-acts-on-revoked-key

Status: fixed
Rank: 2

A gateway that is cut off from the control group, and from every staging node that has heard of a revocation, goes on taking the revoked key.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

With only its link to the control node cut, a gateway read hidden items and lifted a takedown 40 s after the revocation. That case is
mended.

## The cause

While the control group was out of reach, the last copy of the keys stood with no limit.

## What was done

`Revocations` tells every node of a revocation, and `keys revoke` names those that did not confirm. A node without the control group asks up
to 32 staging nodes which of its keys are revoked, and takes no key on an answer over 2 s old. They read the control group for it, or say
what they last heard.

## The test

`KeysTest.nodeThatIsCutOffFromTheControlGroupHearsOfARevocationFromAStagingNode`. The tester's script passes.

## The cost

Without the control group, a node that is in use makes up to 32 small calls a second, and an idle one's first request may wait 0.9 s.

## What remained

A gateway and a shard's majority that are cut off together cannot tell that from an outage of the control group, in which writes were
promised to go on without end. No message reaches them, so no design keeps both promises. In 0.5.0 the promise of writes gave way.

## The fix

A key has a lease of five minutes. `KeyAges` holds, for each key, how long ago the control group was last known to have it. A read of
that group renews it, and so does a peer's answer, which gives the peer's own age. Both count from before the question was put, so nodes that
are cut off together only make each other's ages older. Status, metrics and `vouch` ignore the lease.

Two simpler designs were rejected on paper. One age for the whole node would let a peer renew a key that the peer has never had, and so
cannot know to be revoked. An age saved on disk would need the wall clock, which a machine that boots from a snapshot has wrong. So a restarted node has no lease
until a peer or the control group gives it one.

`KeysTest.nodesThatAreCutOffTogetherCannotKeepEachOthersKeysAlive`, `aRestartDoesNotRenewTheLease` and `aPeerThatReachesTheControlGroupRenewsTheLease` test it on a simulated clock.

The cost is that searches and writes with keys stop when the control group has been away for five minutes, or at once if every node restarts meanwhile.
