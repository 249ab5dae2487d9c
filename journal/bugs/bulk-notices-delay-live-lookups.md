# bulk-notices-delay-live-lookups

Status: fixed
Rank: 3

Live retries queued among a bulk job's lookups.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The worst took 8 to 13 s, and now takes 1.2 s.

## The cause

Both had the same priority.

## The fix

Bulk debts have lines and a circuit breaker of their own. They share no request with live ones, and leave them a quarter of the places.

## The test

`LookupOrderTest.liveRetryPassesABulkJob`, which fails without the fix.

## The cost

A job that `concurrency` limits is fetched a quarter more slowly.
