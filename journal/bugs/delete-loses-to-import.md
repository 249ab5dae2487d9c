# delete-loses-to-import

Status: fixed
Rank: 1

A DELETE that lost to an earlier import's version was dropped, and its item was served for ever.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The item stayed at its imported version through the next epoch, with no dead letter, and `audit --sources` exited 0.

## The cause

The loss rightly began a higher epoch. But that inherited the DELETE under the old epoch's number, so it lost again, and no snapshot brings a delete.

## The fix

`Rivals` sends an inherited change that loses to a foreign version again, at `[rival, 2^63-1, commit, ...]`. That is above the rival, below the new
epoch, and in the log's order, so a replay does no harm.

## The test

`PostgresItemsTest.deleteAndInsertThatLoseToAnImportStillCount`.

## The cost

None.

## What was weighed

The new epoch's snapshot version has no order among several changes of one id, so a replayed DELETE would end the item that a later INSERT made.

## What remains

An imported item whose row was deleted before the connector first ran is still served: no source has said anything of it. The page on the audit says
so.
