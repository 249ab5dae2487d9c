# atomic-write-parts-at-a-tombstone

Status: fixed
Rank: 2

On a deleted id, a wrong `expect` was answered `deleted` and guarded nothing. A line that stood before its item's creation was lost, and its resend made the whole write `invalid`.

## Who found it, and how it showed

A tester, a model that wrote none of the code, saw it once on real processes. The test below then showed it.

## The cause

Lines applied in the order of the request, and `deleted` is no failure.

## The fix

In `AtomicLines`, another group's line that would meet the tombstone waits for the write's creation. Without a creation, an expect that does not hold is a `conflict` if another line would change a value, such as a kept takedown.

## The test

Three tests of `RefusedWritesTest`, from `anExpectGuardsTheCreationBehindIt` on. Each fails without the fix.

## The cost

It belongs to the edition of 0.6.0.
