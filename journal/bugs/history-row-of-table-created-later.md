# history-row-of-table-created-later

Status: open
Rank: 1

In a system-versioned table of MariaDB that was created while Debezium streamed, an update is still undone by its history row.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium.

## The cause

Debezium then takes the key from the statement, so it lacks the end of the period, by which `HistoryRows` knows such a table.

## The fix

None has been tried. The last time in any column is no proof, since a plain table may use it for "never".
The next step is to take the column from an update that is followed, in its transaction, by an insert of its old row that differs only there.

## The test

`DebeziumKeysTest.historyRowIsNoChangeThoughItsKeyLacksItsEnd` is expected to fail.

## The cost

None.
