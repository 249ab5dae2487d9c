# feed-raises-linked-version-after-split

Status: fixed
Rank: 3

After a split, the feed's records gave a linked group a higher version than search ever served.

## Who found it

An independent tester, a model that wrote none of the code, in a random workload on real processes.

## How it showed

The feed had `[19, 14]` and search `[17, 14]`, with the same fields.

## The cause

A split gives a moved parent a new sequence. `NewerParents` took that for a change on its way, and joined the parent's version to the link's present one.

## The fix

An item that already mirrors its parent stays as it is.

## The test

`NewerParentsTest.aParentThatASplitOnlyMovedRaisesNoVersion`

## The cost

None.
