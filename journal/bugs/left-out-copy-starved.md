# left-out-copy-starved

Status: fixed
Rank: 2

Where several items are too large for the copies of large parents, one of them could stay hidden after it shrank.

## Who found it

A tester, a model, on real processes.

## How it showed

Four items of 1.9 MB each had a creator of 1.9 MB, under a limit of 3 MiB. After a restart one was made small, and was not served within 30 s, in both of two runs. Any of the other three was served after 1.3 s. The idle node also took 15 to 20% of a core.

## The cause

[The walk of left-out copies](shrunk-item-stays-hidden.md) asks for four parents, but a read stops at 4 MiB. The walk goes on past the item whose parent was not read, and each lap makes the same batches.

## The fix

A step reads on until it has all its parents, as a backfill does. Both use `ParentReads.each`. So each lap is whole, and an idle leader starts no other.

## The test

`LargeCopiesTest.copyThatWasLeftOutComesThoughOneReadCannotHoldAllTheParents`

## The cost

A step may take up to four reads in place of one.
