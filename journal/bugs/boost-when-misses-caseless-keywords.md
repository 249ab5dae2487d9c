# boost-when-misses-caseless-keywords

Status: fixed
Rank: 2

A `boost_when` on a PostgreSQL `citext` column boosted nothing unless its value was written in lower case. No release had it.

## Who found it

A model that was reading the route of searches to add `/v1/searches`.

## How it showed

`{"table.state": "OK"}` passed 200 items as a `filter`, and none as the filter of a `boost_when`.

## The cause

Such a column is staged in lower case, and a search's values are folded to match. Only the key `filter` was folded.

## The fix

The filters of `boost_when` are folded by the same code.

## The test

`ParentSourcesTest.aTableBansAndOnlyTheUserLiftsABanWhoseRowLeftWithNoEvent`.

## The cost

None.
