# owed-parents-never-looked-up

Status: fixed
Rank: 2

Past 10,000 unpaid parents, a newly announced parent was never looked up, and its items stayed hidden.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

The service was not asked about it in 100 s.

## The cause

Leaders kept owed parents in a map of 10,000, from which an unpaid one never left.

## The fix

A parent's own shard lists it durably, as it does an item's debt. One that was owed before the upgrade is listed when an item reads it or
its change has spread.

## The test

`LinkedGroupsTest.everyOwedParentIsListedHoweverManyThereAre`.

## The cost

Reading an owed parent takes one more log entry. Only the parent's own shard asks for it.
