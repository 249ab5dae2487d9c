# audit-passes-with-unfit-rows

Status: fixed
Rank: 3

`audit --sources` exited 0 with "0 could not be checked" while most rows had no value.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

18 of 20 rows did not fit their fields, and all counted as compared.

## The cause

The audit passed over a group that was owed, and still counted it.

## The fix

A group that is owed, and whose row does not fit, counts as not checked.

## The test

`PostgresAuditTest.aRowThatDoesNotFitCountsAsNotChecked`.

## The cost

None.
