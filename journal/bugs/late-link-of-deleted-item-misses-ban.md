# late-link-of-deleted-item-misses-ban

Status: fixed
Rank: 2

If an item's delete overtakes its move from a harmless parent to a banned one, the id's next item is served. It remains of `late-line-of-deleted-item-drops-its-ban`.

## Who found it, and how it showed

That bug's fixer, a model, read it in the code and then showed it on a real node. With the move before the delete, the next item is hidden.

## The cause

A tombstone reads no parents, so `Remnants.keeping` took a late link only in place of one that it had kept.

## The fix

Every late link that could lead to a ban or a time is kept, and those special cases are gone. Once the next item has read the parent, a harmless link is dropped, so no later ban hides the item.
A child that the new item takes over meanwhile has a stamp in its version, and is dropped in the same step.
A first try dropped the link after any read. That lost a ban if a restore loaded the item before its parent, so only a live read counts.

## The test

`KeptToHideTest.lateLinkBindsTheNextItemOnlyIfItsParentHides` and `LinkedGroupsTest.aDeletedItemsLateLinkStaysOnlyIfItsParentHides`, which fail without the fix.
Two older tests now expect no group where a harmless link had left an empty one.

## The cost

A tombstone holds a late link even to a harmless parent, also after an erasure. If that parent is banned before the id is used again, the next item is hidden.
A living item is hidden for one read of the parent when an older life's link arrives. That read is live work, even for a bulk row.
By reading, an `add` or a `patch` still takes over a link that was unread at the delete, if it comes before the new item has read that parent.
