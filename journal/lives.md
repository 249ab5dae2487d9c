# An id's lives

## The problem

A new item could get a value of the deleted one, [after compaction](bugs/compacted-reinsert-keeps-old-groups.md) or [from a late copy](bugs/late-copy-lands-on-new-item.md).
Both files show that the writes alone cannot tell the histories apart. So a write may now name its item's life, and `staging/rules/Lives` decides by that before any other rule.

## Where a row waits for its life

| Option (only the last was built) | Trouble |
|---|---|
| Refuse it, for a later resend | One item would stop a partition, perhaps for ever |
| Take it as proof that the old item is deleted | Any writer's mistyped life would destroy items |
| Keep the write beside the cell | A second store for values, with its own backup and limits |
| **Store it in the cell, under a hold** | Chosen. The old item, which its source has deleted, shows the group as pending |

## Where we left the rule

The rule allowed the position of an insert as a life. That holds after a delete: Debezium's row that follows one is a new item, and other tables' rows go by the delete's position.
It does not hold for an insert on a live item. A skipped `TRUNCATE` and its reload look the same, and ending the item there [once destroyed acknowledged values](bugs/reload-after-compaction-wipes-groups.md).

"Takedowns bind across lives" does not extend to other values of their group. An older life's approval loses, and so does a `required` group's that the log dates before the delete.
A run on real Debezium had served a new item on its predecessor's approval.
Another run showed the opposite mistake in the first version: the delete of an old life's takedown lost, so the new item stayed hidden. A life may now lift its own takedown.

That opened a leak, which a second model found by sending 4,000 ids' writes in random orders. If versions start again, a later life's takedown lost to the older life's at a higher version,
and the older life's lifting then ended both: 6 ids were served. Letting a later life's takedown replace the older one at any version closed that,
but [a harmless value still lost](bugs/new-life-loses-to-old-takedown.md). One cell cannot hold both, so `EndedLives` keeps each earlier life's last version beside it. The outcome no longer depends on the order.

A version that was answered `deleted` is refused later only outside the owner group. The owner's refused rows must still pass as creations, and the updates that follow them too.

## What went, and what stayed

| Class | Now |
|---|---|
| `RepeatedDeletes` | Deleted. The log orders a delete |
| `RefusedPuts`, `ReplayedRows` | Deleted. PostgreSQL's other tables say that their rows are for whichever item has the id, so the tombstone keeps them |
| `NewRows`, `LinesBeforeCreations` | Only for earlier releases, in `staging/earlier` |
| `Places`, `Inheritance`, `EarlyRows`, both `ReusedIds` | Kept. A life is optional, and they keep sources right that name none |

So `staging/rules` grew, where the aim was to shrink it. Those classes can go only if a life becomes a duty, which would break programs written for 0.4.0.

## The test

`LivesTest` shuffles and repeats the writes of three lives, with imports and restores between them. It found that a value which came before its owner was dropped, and that a first delete wiped a later life's counter.
