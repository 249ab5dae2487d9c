# import-starves-wait-for

Status: fixed
Rank: 3

While items that link to parents of 3 KB were imported, every `wait_for` failed after 10 s.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A takedown was searchable within a second, and a query with its token got 503 for as long as the import ran.

## The cause

A token waited for a whole turn through the list of unread links that left none out. With parents of over 2 KB every batch was cut by its bytes, so no turn counted.

## The fix

The list knows the sequence of its oldest debt, and a token waits only for that to pass it. Half of each batch goes to the oldest debts. Bulk rows wait while
the debts would fill eight batches, which with large parents is far fewer than 4,096.

## The test

`LinkedGroupsTest.aTokenSettlesDuringAnImportOfItemsWithLargeParents`

## What it cost

A token does not say whether its write was bulk, so a live write's still waits for the import's links from before it.

## Wrong guesses and failed attempts

Holding bulk rows back by the age of the oldest debt came too late for parents of 20 KB. Finishing a cut batch before the next would let one large parent hold up
every other item.
