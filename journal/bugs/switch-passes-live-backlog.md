# switch-passes-live-backlog

Status: fixed
Rank: 2

`config switch` passed while thousands of items lacked the new model's value.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Only 17,515 of 31,000 items had a vector afterwards.

## The cause

`NextValues` watched only the first hundred live debts of each shard, which are the very ones that a sweep pays first.

## The fix

It notes every live debt, and refuses if one is still lacking after 3 s, or if a backlog has begun meanwhile.

## The test

`DerivationTest.switchIsRefusedThoughTheHeadOfTheBacklogIsPaidMeanwhile`, which fails without the fix.

## The cost

A check reads up to 100,000 debts twice.
