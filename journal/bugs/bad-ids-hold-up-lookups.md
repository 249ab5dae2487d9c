# bad-ids-hold-up-lookups

Status: fixed
Rank: 3

Ids that a SQL lookup refused used up the primary's budget ahead of good ones.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

Good items stayed hidden for 10 to over 25 s.

## Cause

The halves of a refused batch went before every other question, at each retry.

## Fix

In `Questions`, halves keep their priority and take turns with its other questions. An id that was refused alone goes
last, and is batched only with its like; those batches double while the server takes them, so a backlog recovers fast
after an outage.

## Test

`ResolverLimitsTest.newQuestionGoesBeforeTheHalvesOfRefusedRetries`.

## Cost

One request in 16 goes to refused ids, if any wait.
