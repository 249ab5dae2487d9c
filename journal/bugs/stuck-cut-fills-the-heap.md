# stuck-cut-fills-the-heap

Status: fixed
Rank: 2

While the cut's keepers were away, each search replica's heap grew with every write.

## Who found it

A tester suspected it, since writes were never throttled meanwhile. The model that wrote the fix then measured it on real processes.

## The cause

The view at the cut stayed open, and an index keeps every replaced column value for as long as an earlier view is open.
With 5,000 changes of 30 columns a second, a node's live heap went from 34 MB to 164, 294, 425 and 482 MB in steps of 40 s.

## The fix

A replica lets that view go once 100,000 changes and 32 later views have passed it. The figures are in [the design of recoveries](../recovery.md#while-the-keepers-are-away).

## The test

`ViewShelfTest.aCutThatStandsStillHoldsNoViewOpenForEver`

## The cost

If the keepers come back with their memory after that, searches wait for the next release, which is sent at once.
