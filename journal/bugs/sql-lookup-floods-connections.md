# sql-lookup-floods-connections

Status: fixed
Rank: 1

A SQL lookup whose queries timed out took every connection of the source's database.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Behind a lock, 95 queries were open after 18 s, and another application could not log in.

## The cause

Only the socket had a timeout, and PostgreSQL does not notice a closed socket while a query waits.

## The fix

Every connection sets `statement_timeout` to its patience, the connector's and the audit's too.

## The test

`SqlLookupTest.queryThatTimesOutEndsOnTheServer`.

## The cost

`timeout_ms` is no longer rounded up to whole seconds.
