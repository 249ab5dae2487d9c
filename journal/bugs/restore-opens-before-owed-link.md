# restore-opens-before-owed-link

Status: fixed
Rank: 3

`restore` opened the cluster while the lookup of an item's link was owed, so an item that had moved to a banned parent since the backup was served.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`restore` exited 0, and the item was served with its former creator until the lookup was paid.

## The cause

The command looked only at the debts of the groups that can hide, and not at those of the group that holds their link or inputs.

## The fix

It also waits for a looked-up group on which one that can hide depends.

## The test

`RestoreTest.restoreWaitsForTheLookupOfALinkThatCanHideButNotForOthers`

## The cost

A debt of such a group that is never paid keeps the cluster closed. The command names the group, and `--open-early` opens it.
