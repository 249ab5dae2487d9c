# late-line-of-deleted-item-drops-its-ban

Status: fixed
Rank: 2

A line that a delete had overtaken dropped the ban, though it still named a banned parent.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on a real node. Just after an item's delete, one line removed the first of two children that named a banned creator,
and another moved a link between two banned channels. Both ids were created again, and served.

## The cause

`LinkingChildren.only` kept just the first child with the link, so nothing took its place. `Remnants.keeping` dropped a link that differed from the earlier one.

## The fix

A remnant keeps the link of every child, and a link that it has kept follows a later line. The next item still takes over only the first child.
Where no link was kept, [a late one was still dropped](late-link-of-deleted-item-misses-ban.md).

## The test

`KeptToHideTest.lateLineThatClearsTheFirstLinkLeavesTheNextChildsBan` and `lateMoveOfAKeptLinkIsFollowed`, which fail without the fix.

## The cost

The tombstone of an item that a parent hides holds the key and link of each linking child, also after an erasure.
