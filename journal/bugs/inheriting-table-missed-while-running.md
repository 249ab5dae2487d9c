# inheriting-table-missed-while-running

Status: fixed
Rank: 2

A table that got an inheritance child while the source ran missed the child's rows, and the source stayed `running`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A takedown in the child was not served, and the cluster was healthy.

## The cause

That of [row-security-withdraws-items](row-security-withdraws-items.md): a running session ignored most problems of the catalog.

## The fix

The source stops with the reason, and takes a new snapshot once that is mended.

## The test

`PostgresUpkeepTest.tableThatGetsAChildStopsTheSource`.

## The cost

None.
