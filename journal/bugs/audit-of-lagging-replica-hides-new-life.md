# audit-of-lagging-replica-hides-new-life

Status: fixed
Rank: 2

The audit took an earlier life's row for a missed change, and hid a sound item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The item owed version 9 after its replica had caught up.

## The cause

`LookupCheck` ignored the reply's life, and sent its repair without one.

## The fix

It compares by `LifeVersion`, and repairs in the reply's life. So it also finds a missed life whose version is lower. A reload shares the code. See [one order](../one-order.md) for the rule.

## The test

`LookupLivesTest.auditGoesByLivesAndThenByVersions`.

## The cost

Where versions have started again, a finding without a life waits for `lag_ms` and the audit's next visit.
