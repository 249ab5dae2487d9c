# renumbered-children-are-lost

Status: fixed
Rank: 2

Renumbering children under a deferrable key lost all but the last.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

A row's insert under its new key came before the delete of the row that had that key, and that delete then ended it.

## The fix

`SharedKeys` keeps back an insert of a changed key that finds its key taken, and stages it just after that delete, which so loses with all its copies. Both must be changes of keys.
Suspected: a row that passes through a key twice in one transaction is kept there, if staging still has a truncated row under that key. See [Debezium's rows](../debezium-rows.md).
The insert waits until the topic shows a later change, or for 15 s, since a stall of two seconds had still lost the child. A longer one still does, unless `connect` shows an outage.
Five minutes were tried first. After a move, a random run's sweep then stalled, most likely behind an insert whose key a stale row had.

## The test

`DebeziumKeysTest.insertUnderATakenKeyWaitsThroughAStall` and `DebeziumKeysTest.renumberingUnderADeferrableKeyLosesNoChildNorDoesItsCopy`

## The cost

One read for each batch with changed keys.
