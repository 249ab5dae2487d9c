# stream-scans-grown-child-table

Status: fixed
Rank: 3

The stream went on reading a child table without an index, however large that had grown, and all changes waited for each scan.

## Who found it, and how it showed

A tester, a model that wrote none of the code, by reading. The delay was not measured.

## The cause

The table's size was judged once, when the connector connected.

## The fix

It goes by the last look at the catalog, which is taken every 3 seconds.

## The test

`PostgresChildrenTest.tableThatHasGrownWithoutAnIndexIsLeftToTheFetcher`.

## The cost

Such a table's busy items are pending more often.
