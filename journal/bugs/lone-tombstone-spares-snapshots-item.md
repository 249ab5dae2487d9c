# lone-tombstone-spares-snapshots-item

Status: fixed
Rank: 2

If a snapshot had brought an id's new item, and compaction then took that item's delete, the item stayed served for good.

## Who found it, and how it showed

`ModelDatabaseTest`, once it had repeated snapshots and a `life` in both tables, before 0.5.0 was released.

## The cause

A delete without a time is dated just after its row's last streamed change. The earlier item's end had been dated so too, and the tombstone passed for its copy.

## The fix

Such a delete is also dated after the one before it.

## The test

`SnapshotLivesTest.loneTombstoneDeletesAnItemThatOnlyASnapshotBrought`.

## The cost

None.
