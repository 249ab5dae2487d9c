# audit-passes-lookup-rows-it-cannot-compare

Status: fixed
Rank: 2

`audit --sources` passed while a SQL lookup held takedowns that were served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. One row had no version, and another id had two rows.

## The cause

A value without a version counted as no difference, and of an id's rows the last was kept.

## The fix

The first is `unchecked`. Of several rows the newest counts, also for a debt, and an id fails if their versions do not say which that is.

## The test

`SqlLookupTest.ofSeveralRowsTheNewestCountsAndTheAuditOwnsUpToWhatItCannotCompare`, which fails without the fix.

## The cost

A reload withholds an item whose row has no version.
