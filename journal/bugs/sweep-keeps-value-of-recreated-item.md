# sweep-keeps-value-of-recreated-item

Status: fixed
Rank: 2

A sweep kept another group's value whose row was gone, if its item was deleted or created during the reload.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

Both steps date every cell of the item, and `Reload.judge` took that date for a write.

## The fix

Such a cell keeps the sequence of its write (`Step.carriedOver`), and the sweep goes by that. Compacted topics, lookups and imports share this judge.

## The test

`KafkaDoubtsTest.sweepTakesNoDeleteOrCreationForAWriteOfAnotherGroup`

## The cost

A few bytes in each cell that outlives its item.
