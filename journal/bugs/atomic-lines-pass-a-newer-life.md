# atomic-lines-pass-a-newer-life

Status: fixed
Rank: 2

An atomic write that begins two lives of a deleted id gives the first one's approval to the second.

## Who found it, and how it showed

A tester, a model, showed it on real nodes in two of two runs. Its control passes.

## The cause

On a deleted id, `AtomicLines.order` let other groups' lines wait for a stated creation. Without one they went last, past every life of the write.

## The fix

They also go on at the first owner's line whose life is above the deleted one's.

## The test

`RefusedWritesTest.lineBetweenTwoLivesIsTheFirstOnes`, which fails without the fix.

## The cost

If the delete's life is not known, any named life counts as later. Lines between a late copy of the deleted item's row and the creation are then answered `deleted`.
