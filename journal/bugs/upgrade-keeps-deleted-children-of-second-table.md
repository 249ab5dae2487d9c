# upgrade-keeps-deleted-children-of-second-table

Status: fixed
Rank: 1

After an upgrade, one of two child tables of a group no longer found its stored rows, if their key columns had different names. No release had this.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium.

## The cause

The entry for 0.5.0's plain keys had only the first table's columns.

## The fix

Each table looks for its plain keys by its own first columns (`ChildTables.at`).

## The test

`DebeziumKeysTest.childrenOfEachTableAreFoundUnderTheirKeysFromBeforeTheUpgrade`

## The cost

None.
