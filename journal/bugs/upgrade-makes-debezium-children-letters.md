# upgrade-makes-debezium-children-letters

Status: fixed
Rank: 1

On a node that had started before `upgrade finish`, every change of a Debezium child table became a dead letter. No release had this.

## Who found it, and how it showed

A tester, a model that wrote none of the code, in an upgrade from 0.5.0 with real Debezium.

## The cause

The fix of [batch-upsert-closes-searches](batch-upsert-closes-searches.md) put `ImagesBefore06` under the children's view. A write step sends under its own context's configuration, so children's own rows went under that of the items. No test read a child table at level 3.

## The fix

The step passes its caller's configuration on, and lies above every view.

## The test

`DebeziumKeysTest.childrenAreReadBeforeAnUpgradeIsFinished`

## The cost

None.
