# history-row-undoes-takedown-on-mariadb

Status: fixed
Rank: 1

In a system-versioned table of MariaDB, an update was undone by its history row.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real MariaDB and Debezium.

## The cause

MariaDB adds the end of a row's period to the key, and logs each update with an insert of the old row. That was staged as the item's newest row. A delete is logged as a change of that key, which passed for an update.

## The fix

A living row ends at the server's last time, and such a key marks its topic for good (`HistoryRows`). There, events under any other end are dropped, and a change to such a key is a delete.
A letter for every second row of an id was not built: it would have made each update of such a table a letter.

After an upgrade, the first event of a living row sets the mark.

## The test

`DebeziumKeysTest.historyOfAVersionedTableIsNoChangeOfItsRows`

## The cost

Each key of MariaDB's is searched for two texts. Such a table's partitions are not lent to other readers.
