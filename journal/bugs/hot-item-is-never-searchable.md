# hot-item-is-never-searchable

Status: fixed
Rank: 2

An item that was announced faster than its lookup answered was pending all the time.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. None of 1,065 searches found an item that was announced 2,000 times a minute.

## The cause

An announcement waited only 50 ms for its value. By the time that one came, a later version was owed.

## The fix

The announcements of a hot item wait up to 2 s, and one request at a time asks for all of them, through the node that resolves the item's shard. See [the rule](../lookups-in-order.md).

## The test

`LookupOrderTest.hotItemIsNeverOwedThoughItsLookupIsSlowAndLags`, which fails without the fix.

## The cost

A request with a hot item is answered after a lookup's time, and after 2 s if the source has just begun to fail. An announced takedown of such an item is acknowledged that much later. The call `sources.hot` is new, from level 4.
