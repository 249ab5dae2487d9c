# replay-serves-item-without-approval

Status: fixed
Rank: 2

When PostgreSQL's log was read again after a reconnect, a deleted row of a `required` group landed on the next item with its id, which was briefly served though it never had such a row.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Under a deleted id, an approval was inserted and deleted, and then a new item was inserted.
The replication connection broke before these were acknowledged. A search then returned the item, with its approval pending.

## The cause

The tombstone refused the row and its delete, and kept no floor for them. The creation announced the group. On the replay the item was alive, so the old row was stored below that debt, and counted as a row until its delete came again.
With `serve_stale`, the row was stored in the same way.

## The fix

`ReplayedRows` reads the item of each such row from before the session's first heartbeat. If a higher debt asks for the item's own row, the old one is not stored.
A floor in the tombstone would have changed the state machine's rules. The script showed the bug before, and passed 3 runs of 3 after.

The first test used a group that can hide, and passed without the fix: a tombstone keeps such a group's rows. So the fix leaves those groups alone.

## The test

`PostgresWithdrawalTest.replayGivesANewItemNoRowThatWasGoneBeforeIt`.

## The cost

While a connector catches up after connecting, each batch with rows of such a group reads staging first.

## What remains

Whether Debezium's resends can do the same was not tried.
