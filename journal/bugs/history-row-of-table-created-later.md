# history-row-of-table-created-later

Status: fixed
Rank: 1

In a system-versioned table of MariaDB that was created while Debezium streamed, an update is still undone by its history row.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium.

## The cause

Debezium then takes the key from the statement, so it lacks the end of the period, by which `HistoryRows` knows such a table.

## The fix

The last time in a column is no proof, since a plain table may use it for "never". But no plain table takes an insert under the key of a row that has just been updated.
So `HistoryRows` learns the column from an update that is followed, in its transaction, by an insert of its old row that differs only there. A reader that starts between the two fetches the update.
The column's name is stored. From then on an ended row is skipped, and an update that ends a row is a delete.

Before the table's first update, such a delete cannot be told from a plain table's update. It is a dead letter, which withholds its row.

## The test

`DebeziumKeysTest.historyRowIsNoChangeThoughItsKeyLacksItsEnd` and `endOfAPeriodWithholdsItsRowUntilTheTableIsKnownToBeVersioned`

## The cost

Each event of MariaDB's is searched for two texts, and those of a versioned table are parsed twice. In a plain table with two timestamps, an update that only takes the last time from one is a dead letter.
