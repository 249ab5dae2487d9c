# removed-source-keeps-slot

Status: fixed
Rank: 3

A source that was removed while its database was away kept its slot for good, and nothing said so.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The slot was still there 45 s after the server was back, and the cluster was healthy.

## The cause

One node tried once, and wrote a failure only to its log.

## The fix

A connector notes its server in the control group before it makes a slot. `LeftSlots` drops the slots of a source that is removed or has moved to
another server, and tries until it succeeds. Meanwhile `status` names the slot.

## The test

`PostgresUpkeepTest.slotOfASourceThatWasRemovedWhileItsServerWasAwayIsDroppedLater` and `slotOnAServerThatIsGoneForGoodCanBeGivenUp`.

## The cost

The source's login, with its secrets unexpanded, stays in the control group until then. For a server that is gone for good, the operator ends the
tries with `sources resume`.

## What remains

A copy of a server has the same identifier. If `url` moves to one while the original runs on, the original's slot must be dropped by hand.
