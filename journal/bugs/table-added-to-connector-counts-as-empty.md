# table-added-to-connector-counts-as-empty

Status: fixed
Rank: 1

A table of takedowns that was added to a running connector passed as empty, and its takedowns were served unmarked.

## Who found it, and how it showed

A model that tested the fixes of first reads, with real Debezium. It showed in 0.5.0 too.

## The cause

The proof of an empty table joined today's settings with the offset of a snapshot that was taken under others. That is a counterexample to the rule as it was first stated.

## The fix

The settings count only if Freshet has seen them before the connector committed a streamed change. `CopiedTables` stores the settings that any source saw then, so a table that is added afterwards is told from an empty one. Otherwise the read needs a snapshot, an import or a yes.
One case cannot be decided: a table that is added after the snapshot, before any change has been streamed, and before Freshet first asks Connect.
Connect's settings, offsets and topics are then exactly those of an empty table, which must count as read.

## The test

`KafkaFirstReadTest.tableIsEmptyOnlyIfItWasCapturedBeforeItsConnectorStreamed` and `whatAnotherSourceSawOfTheConnectorTellsAnAddedTableFromAnEmptyOne`.

## The cost

A table that really was empty needs `sources resume`, if Debezium was streaming before Freshet got the source.
