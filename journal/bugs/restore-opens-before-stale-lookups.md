# restore-opens-before-stale-lookups

Status: fixed
Rank: 3

With a lookup, `hide_when` and `serve_stale`, `restore` opened the cluster before the lookups were paid, and served what had been taken down since the backup.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

600 hidden items were served for up to 17 s.

## The cause

The restore waited only for derived and linked groups.

## The fix

It also waits for a group that is looked up, can hide, and serves stale values. The debts that count are those from before the sources had caught up.
A first try kept the fixed age of 5 s, which lets pass the debts of a source that catches up sooner.

## The test

`RestoreTest.restoreWaitsForStaleVerdictsButNotForAParentThatStaysOwed`.

## The cost

An id that such a group's service never answers keeps the cluster closed until `--open-early`.
