# failing-ids-hold-up-lookups

Status: fixed
Rank: 3

A few hundred ids that the service answered with 403 held up every other lookup.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

Healthy items stayed hidden for up to 16 s.

## Cause

Each retry of a stuck debt counted against the one circuit breaker, and kept it open.

## Fix

Any status but 429 and 503 for a single id is a refusal of that id, and a refused retry does not count against the
breaker. Batches are also halved at 403 and 451.

## Test

`ResolverLimitsTest.idsThatStayForbiddenDoNotCloseTheServiceToOthers`.

## Cost

While a proxy answers 502 to single ids, retries reach it at the pace of their own pauses, not the breaker's.
