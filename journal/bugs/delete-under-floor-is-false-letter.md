# delete-under-floor-is-false-letter

Status: fixed
Rank: 3

Under a reused id, a row's delete at revision 1 became a letter that asked for `REPLICA IDENTITY FULL`, which the table had, and left its group pending.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, saw it in a random workload. A script then showed it on real processes.

## The cause

It lost to the floor that the earlier item had left, and a delete that loses at revision 1 is taken for one with a made-up version.

## The fix

A removal that finds only a floor is a duplicate.

## The test

`EarlyRowsTest.removalOfARowThatEndedWithItsItemHasNothingToLoseTo`.

## The cost

None known.
