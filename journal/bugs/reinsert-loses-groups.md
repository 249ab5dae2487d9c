# reinsert-loses-groups

Status: fixed
Rank: 1

A row that was inserted under a deleted id lost every group that is listed before the owner.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

20 of 20 new items had only the owner group, with no dead letter, and the cluster was healthy.

## The cause

One row's groups went to staging in the order of their ids. Those before the owner met the tombstone, which answers `deleted` and keeps nothing.

## The fix

That of [child-row-before-creation](child-row-before-creation.md): the creation announces the groups that its tombstone has refused.

## The test

`PostgresItemsTest.rowUnderADeletedIdFillsTheGroupsThatAreListedBeforeTheOwner`.

## The cost

See there.

## What was weighed

Staging the owner first mends this case alone, and is the very order that shows [a hidden row](hidden-row-flashes.md) for a moment.
