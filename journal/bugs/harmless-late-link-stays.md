# harmless-late-link-stays

Status: fixed
Rank: 2

With two hops, an earlier item's link to a harmless parent stays if that has no second parent, so a later ban of it hides the new item.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. Its control passes.

## The cause

By reading, `Hiding.mightHide` took a second hop without a cell for unread. For a late link, the fix of [late-link-of-deleted-item-misses-ban](late-link-of-deleted-item-misses-ban.md) caused this.

## The fix

Under [rising cells](../rising-cells.md), a link loses its name once its parent has been read and found harmless. That now includes a parent which names no second one.

## The test

`LateLinesTest.laterBanOfAHarmlessParentWithoutASecondParentSparesTheNewItem`, which fails under the rules of 0.6.0.

## The cost

Whether a ban binds the next item depends on whether it came before that read. So the shuffling test changes only the parents of an id's last item.
