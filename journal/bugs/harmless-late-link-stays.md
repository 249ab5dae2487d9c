# harmless-late-link-stays

Status: open
Rank: 2

With two hops, an earlier item's link to a harmless parent stays if that has no second parent, so a later ban of it hides the new item.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. Its control passes.

## The cause

By reading, `Hiding.mightHide` takes a second hop without a cell for unread. For a late link, the fix of [late-link-of-deleted-item-misses-ban](late-link-of-deleted-item-misses-ban.md) caused this.

## The fix

None has been tried.

## The test

`testbed/open-bugs/core/harmless-late-link-stays`, which is expected to fail.

## The cost

None yet.
