# block-in-same-transaction

Status: fixed
Rank: 2

Items and their region blocks committed in one transaction, yet the items were served without the blocks for a while.

## Who found it

A model that tried users' likely mistakes on real processes.

## How it showed

Of 20,000 items, up to 17,504 matched a filter that their blocks rule out.

## The cause

Changes were staged in the transaction's order, so all the items came before the first block.

## The fix

In a source of several tables, the owner's rows wait from a transaction's first creation until its commit: in memory up to 4 MiB, and then in a file.

## The test

`PostgresItemsTest.itemsOfALargeTransactionAppearOnlyWithTheirOtherRows`.

## The cost

A large transaction's new items are written to the node's disk once more.
