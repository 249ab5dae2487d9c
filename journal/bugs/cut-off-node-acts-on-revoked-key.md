# cut-off-node-acts-on-revoked-key

Status: open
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

## What remains

A gateway and a shard's majority that are cut off together cannot tell that from an outage of the control group, in which writes are
promised to go on. No message reaches them, so no design keeps both promises there. With over 32 staging nodes, a gateway that reaches only
a few of them may also need several rounds to ask one.
