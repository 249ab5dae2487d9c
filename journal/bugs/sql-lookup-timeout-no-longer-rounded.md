# sql-lookup-timeout-no-longer-rounded

Status: fixed
Rank: 3

A SQL lookup's `timeout_ms` was no longer rounded up to whole seconds, so a lookup that worked under 0.3.0 could fail for good.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With `timeout_ms: 200` and a query of 300 ms the item stayed hidden. No release had this bug.

## The cause

The server's new `statement_timeout` got the exact milliseconds.

## The fix

It is rounded up, as the docs say.

## The test

`SqlLookupTest.timeoutIsRoundedUpToWholeSeconds`.

## The cost

None.
