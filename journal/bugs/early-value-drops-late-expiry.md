# early-value-drops-late-expiry

Status: open
Rank: 2

If a life's value and its delete both come before its owner's row, that life's later expiry does not bind the next item. Late lines of children also still depend on their order.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. Its control passes.

## The cause

By reading, the waiting value stays on the tombstone, so `Remnants.keeping` takes no later word.

## The fix

None has been tried.

## The test

`testbed/open-bugs/core/early-value-drops-late-expiry`, which is expected to fail.

## The cost

None yet.
