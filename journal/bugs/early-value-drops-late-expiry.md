# early-value-drops-late-expiry

Status: fixed
Rank: 2

If a life's value and its delete both come before its owner's row, that life's later expiry does not bind the next item. Late lines of children also still depend on their order.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. Its control passes.

## The cause

By reading, the waiting value stayed on the tombstone, so `Remnants.keeping` took no later word.

## The fix

Under [rising cells](../rising-cells.md), a value that leaves its cell and a write that loses give the same entry, and the highest entry binds.

## The test

`LateLinesTest.expiryBindsThoughItsLifesValueAndDeleteCameBeforeTheOwner`, which fails under the rules of 0.6.0. The children have [a file of their own](late-children-depend-on-order.md).

## The cost

That of rising cells, which that entry gives.
