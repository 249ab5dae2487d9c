# late-move-gives-next-item-old-parent

Status: fixed
Rank: 2

After a late move away from a banned parent, the id's next item was served with the old item's child and parent. No release had this.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. One request created the id again and added a child.

## The cause

The new item's first child took over the kept link before its parent had been read.

## The fix

That of [late-link-of-deleted-item-misses-ban](late-link-of-deleted-item-misses-ban.md): such a child is dropped once its parent proves harmless.

## The test

`KeptToHideTest.lateLinkBindsTheNextItemOnlyIfItsParentHides`, which fails without the fix.

## The cost

None beyond that fix's.
