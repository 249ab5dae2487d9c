# hot-toast-row-stays-pending

Status: fixed
Rank: 3

A row whose changes lack a value, and that changed faster than it could be read again, stayed pending until it rested.

## Who found it

It was suspected when the connector was designed, and then reproduced against a real server.

## How it showed

One row with an unchanged TOAST value was updated for 4 s during a snapshot. On 0.3.0 it was pending at 535 of 536 looks with 5 ms between updates,
and at 7,042 of 7,047 with none. These are single runs on a busy machine.

## The cause

Each change is a debt, and a newer debt has replaced it by the time that its row is read. A generated column that the log leaves out does the same at
any time. And once such a row was owed for any reason, each later amendment was refused for want of a base, and became a debt too.

## The fix

A row that was read is exactly what the last change that its query showed has left. So `HotItems` keeps that reading, and the item's changes wait until
the log brings a change that the query did not show, or passes the moment of the query. The change before is then staged whole. The rows that the
fetcher is asked for are read in this way too (`OwedRows`). The case with a generated column had no value at 0 of 254 looks, during 81,358 updates in
15 s (one run, on a busy machine).

## The test

`PostgresHotRowTest`. Four of its five cases fail without the fix; the fifth guards the order of an item's changes while they wait.

## The cost

Such an item's changes wait for up to 2 s, in at most 4 MiB for all items, and the slot waits with them. The reader waits up to 100 ms for a commit to
show, as behind a synchronous standby.

## What failed, and what was weighed

[Reading the row before its change is staged](bulk-update-empties-index.md) was not enough: with no pause between updates the row has always changed
again, and it was pending at 11,983 of 13,121 looks. Taking the missing value from a later row would serve a mixture that the table never held. The
row's `xmin` cannot say which change left it, since under a savepoint it names a subtransaction; the query's snapshot can.

## What remains

The group is still pending while the connector is more than 2 s behind such a row. If one item has such a row in each of two tables, only one of them is waited
for at a time.
