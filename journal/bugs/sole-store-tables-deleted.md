# sole-store-tables-deleted

Status: fixed
Rank: 1

A sole store that had lost its `CURRENT` file had all its tables deleted at the second start.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The first start made an empty database in the folder, and the second deleted every table that this did not name. A cut manifest lost the newest table
in the same way.

## The cause

Every store was opened for writing, and created if missing, before it was compared with the log's checkpoint.

## The fix

Past checkpoint 0, `Stores.open` first reads the store's checkpoint through `Disk.peek`, which opens it read-only. A missing `CURRENT` is damage.

## The test

`BadStoreTest.onlyStoreThatIsMissingIsNotMadeAnew`, and `FileDiskTest.peekChangesNoFileOfAStoreThatHasLostTrackOfItsTables` on RocksDB itself.

## The cost

Each store is opened twice at a start.
