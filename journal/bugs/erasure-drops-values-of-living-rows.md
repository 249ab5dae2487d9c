# erasure-drops-values-of-living-rows

Status: fixed
Rank: 1

Erasure cut the values of children whose rows still existed, so the id's next item was served without them.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. After `erase --all`, a video that was inserted again lacked the country of its block.

## The cause

`Erasures` cut every cell of a tombstone, also those that the tombstone keeps because their rows live. It did not know `serve` either, so an expiry went too.

## The fix

A connector's children are left alone, and the fields that stay are `Configuration.hidingFields`. A plain group's rest still goes, as the manual promises, but the next item then owes that version, which the same row pays.
Three more places had the mistake. The pass cut the next item's row if that had come before the delete. A swept block's own row lost the name of its item. A removed group's blocks lost their keys.

## The test

`ErasuresTest`.

## The cost

With Kafka and no lookup, such a next item stays hidden until the row's next event or a snapshot. The rules are a new edition, so until `upgrade finish` an erasure waits where the two editions differ. Children that 0.5.0 has cut need a snapshot.
