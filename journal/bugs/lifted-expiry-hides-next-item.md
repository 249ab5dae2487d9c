# lifted-expiry-hides-next-item

Status: fixed
Rank: 2

If an expired value, its item's delete and a later value without an expiry all came before the owner's row, the id's next item stayed hidden.

## Who found it, and how it showed

A reviewer of the design, a model, saw it by calling the rules. It is the reverse of [early-value-drops-late-expiry](early-value-drops-late-expiry.md).

## The cause

It was not traced further than that bug: what the tombstone kept depended on whether the delete had met the value.

## The fix

[Rising cells](../rising-cells.md).

## The test

`LateLinesTest.liftedExpiryDoesNotBindThoughItCameBeforeTheOwner`, which fails under the rules of 0.6.0.

## The cost

That of rising cells, which that entry gives.
