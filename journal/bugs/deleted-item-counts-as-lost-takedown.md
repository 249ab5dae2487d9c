# deleted-item-counts-as-lost-takedown

Status: fixed
Rank: 3

After an id was deleted, inserted and soon deleted again, the next sweep paused a PostgreSQL source over a takedown that had never existed.

## Who found it

A tester's random workload, written by a model, ended `paused` in two runs of three. The suspicion was a missed `DELETE`. No release had this bug.

## How it showed

The source stayed `paused`, with "takedowns have lost their rows without a DELETE", though the index equalled the tables. The only way on was `sources resume`,
which would also have lifted every real takedown that had lost its row.

## The cause

No `DELETE` was missed. A new item under a deleted id owes its other groups until their rows are read. If it is deleted first, the tombstone keeps the debt of a group that can hide,
and staging lists no tombstone's debts, so nothing pays it. The sweep took every debt of such a group for a possible takedown. A replay of the creation after a crash leaves the same debt.

The tests could not show it, because `MemoryStaging` did list a tombstone's debts.

When the id was inserted once more, the kept debt fell due with no announcement to wake its resolver, and hid the new item for up to 10 s.

## The fix

The sweep withdraws a debt that only asks for a new item's row, as `RowFetcher` does. A stored takedown under it still stands. A creation wakes the resolvers of
the debts that its tombstone kept. `MemoryStaging` lists debts as staging does.

## The test

`PostgresWithdrawalTest.itemThatIsDeletedBeforeItsVerdictIsReadHasLostNoTakedown` and `ReusedIdsTest`.

## The cost

None.
