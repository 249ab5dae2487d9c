# children-of-former-table-beat-topic

Status: fixed
Rank: 2

After a group of children had moved from PostgreSQL to a topic, its events lost in silence to the connector's versions.

## Who found it, and how it showed

A tester, a model that wrote none of the code, suspected it by reading. The test below then showed it.

## The cause

`FormerTables` left out groups of children, whose versions are in their list. It also overlooked the version of a deleted item's remnant.

## The fix

It lowers those versions too.

## The test

`VersionUnitsTest.topicTakesOverChildrenFromPostgres`, which fails without the fix. No real topic was read, and the remnant has no test.

## The cost

None.
